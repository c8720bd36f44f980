// Plays films that were uploaded with the default options in Chromium, behind emulated access links.
// Usage: npm run benchmark:playback -- [--data-dir DIRECTORY] [--upload-only] [CASE]...
//
// `--data-dir` keeps the cluster and its films, so that a later run encodes nothing.

import { existsSync } from "node:fs";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { CHROMIUM, launchProfile, openPage } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import { Fixture, runProgram } from "../tests/support/fixture.js";
import {
  configureNetwork,
  getNamespaceLaunchOptions,
  PUBLIC_IP,
} from "../tests/support/network.js";
import { seekTo } from "../tests/support/player.js";
import { getPercentile } from "../tests/support/usage.js";
import { waitUntil } from "../tests/support/wait.js";
import { createShapedNamespace } from "./shaped-link.js";

const FILMS = {
  feature: { height: 1080, mbitS: 6, gopLength: 48, durationS: 120 },
  shortGop: { height: 720, mbitS: 4, gopLength: 48, durationS: 60 },
  longGop: { height: 720, mbitS: 4, gopLength: 250, durationS: 60 },
};

/** A longer interval between two presented frames is a stall. */
const MAX_FRAME_INTERVAL_MS = 200;
const KEY_REPEAT_INTERVAL_MS = 80;
const OUTAGE_DURATION_MS = 30_000;

async function uploadFilm(name) {
  const linkPath = join(cluster.directory, `${name}.link`);
  if (!existsSync(linkPath)) {
    const { height, mbitS, gopLength, durationS } = FILMS[name];
    const width = (height * 16) / 9;
    const path = join(cluster.directory, `${name}.mp4`);
    // A static texture makes keyframes large, and a noisy inset keeps the other frames from vanishing.
    const filter =
      `color=gray:s=320x180:r=24:d=0.04,noise=alls=30,scale=${width}:${height},loop=-1:1,` +
      `setpts=N/24/TB[texture];testsrc2=s=${width / 2}x${height / 2}:r=24,` +
      "noise=alls=14:allf=t[inset];[texture][inset]overlay=x=W/4:y=H/4;sine=r=48000";
    const options =
      `-v error -y -filter_complex ${filter} -t ${durationS} -c:v libx264 -preset veryfast ` +
      `-pix_fmt yuv420p -b:v ${mbitS}M -maxrate ${1.3 * mbitS}M -bufsize ${2 * mbitS}M ` +
      `-g ${gopLength} -c:a aac ${path}`;
    await runProgram("ffmpeg", options.split(" "));
    await writeFile(linkPath, (await cluster.runCommand("upload", path)).link);
    await rm(path);
  }
  return readFile(linkPath, "utf8");
}

/** Runs in the page. It starts playback as soon as possible, and lists the presented frames. */
function recordFrames() {
  window.presentedFrames = [];
  const timer = setInterval(() => {
    const isStart = (button) => button.textContent === "Start watching" && button.checkVisibility();
    const button = [...document.querySelectorAll("button")].find(isStart);
    if (button !== undefined) {
      clearInterval(timer);
      button.click();
      const video = document.querySelector("video");
      video.requestVideoFrameCallback(function recordFrame(_, { mediaTime, height }) {
        window.presentedFrames.push({ timeMs: performance.now(), mediaTime, height });
        video.requestVideoFrameCallback(recordFrame);
      });
    }
  }, 4);
}

let viewerCount = 0;

/** Opens a film in a new browser, and returns the result of `measure` after the first frame. */
async function watchFilm(name, [downlink, uplink, rttMs, lossRatio = 0], measure) {
  const [fixture, index] = [new Fixture(), viewerCount++];
  const url = `http://localhost/player/#${(await uploadFilm(name)).split("#")[1]}`;
  try {
    const namespace = await createShapedNamespace(fixture, index, {
      downlink_mbit_s: downlink,
      uplink_mbit_s: uplink,
      rtt_ms: rttMs,
      loss_ratio: lossRatio,
    });
    // The page is a secure context, and its files cross the link.
    const context = await launchProfile(fixture, index, {
      ...getNamespaceLaunchOptions(CHROMIUM, namespace),
      args: [`--host-resolver-rules=MAP localhost ${PUBLIC_IP}`],
    });
    await context.addInitScript(recordFrames);
    await sleep(1000);
    const page = await openPage(context, url);
    await waitUntil("a frame is presented", async () => (await listFrames(page)).length > 0);
    return await measure(page, `10.220.${index}.2`);
  } finally {
    await fixture.stop();
  }
}

const getPageTime = (page) => page.evaluate(() => performance.now());

async function listFrames(page, startMs = 0) {
  const frames = await page.evaluate(() => window.presentedFrames);
  return frames.filter(({ timeMs }) => timeMs >= startMs);
}

/** Returns the stalls after `startMs`, and each change of rendition as `HEIGHT@SECONDS`. */
async function summarizePlayback(page, startMs = 0) {
  const frames = await listFrames(page, startMs);
  const timesMs = [...frames.map(({ timeMs }) => timeMs), await getPageTime(page)];
  const intervalsMs = timesMs.slice(1).map((timeMs, index) => Math.round(timeMs - timesMs[index]));
  return {
    first_frame_ms: Math.round(timesMs[0] - startMs),
    stalls_ms: intervalsMs.filter((intervalMs) => intervalMs > MAX_FRAME_INTERVAL_MS),
    renditions: frames
      .filter(({ height }, index) => height !== frames[index - 1]?.height)
      .map(({ height, timeMs }) => `${height}p@${((timeMs - startMs) / 1000).toFixed(1)}`),
    received: await page.locator("#received-bytes").textContent(),
  };
}

async function measurePlayback(page) {
  await sleep(20_000);
  return summarizePlayback(page);
}

/** Times count from the end of the outage. */
async function measureOutage(page, viewerIp) {
  await sleep(4000);
  await configureNetwork(`ip route add ${viewerIp} dev sink0`);
  await sleep(OUTAGE_DURATION_MS);
  await configureNetwork(`ip route delete ${viewerIp}`);
  const startMs = await getPageTime(page);
  await sleep(15_000);
  return summarizePlayback(page, startMs);
}

/** Holds the left arrow key from the end of the film, so that no position is buffered. */
async function measureScrubbing(page) {
  const rates = [];
  for (const offsetS of [6, 8, 10]) {
    const startS = FILMS.feature.durationS - offsetS;
    await sleep(2000);
    await seekTo(page, startS);
    const startMs = await getPageTime(page);
    for (let pressCount = 0; pressCount < startS / 5 - 1; pressCount++) {
      await Promise.all([page.keyboard.down("ArrowLeft"), sleep(KEY_REPEAT_INTERVAL_MS)]);
    }
    const [frames, endMs] = [await listFrames(page, startMs), await getPageTime(page)];
    await page.keyboard.up("ArrowLeft");
    const jumps = frames.filter(
      (frame, index) => frame.mediaTime < (frames[index - 1]?.mediaTime ?? startS) - 1,
    );
    rates.push(Number(((1000 * jumps.length) / (endMs - startMs)).toFixed(1)));
  }
  return { pictures_per_s: rates };
}

/** Seeks backward, so that no target is buffered. */
async function measureSeeks(page) {
  const [latenciesMs, heights] = [[], new Set()];
  await sleep(3000);
  for (let timeS = FILMS.longGop.durationS - 5; timeS > 2; timeS -= 4.375) {
    latenciesMs.push((await seekTo(page, timeS)).firstFrameMs);
    heights.add((await listFrames(page)).at(-1).height);
    await sleep(1500);
  }
  return { median_ms: Math.round(getPercentile(latenciesMs, 0.5)), heights: [...heights] };
}

/** Returns the time from the start of the navigation, with an empty cache. */
async function measureStart(page) {
  return { page_to_frame_ms: Math.round((await listFrames(page))[0].timeMs) };
}

/** Runs in the page. It resolves with the duration of the next measure called `name`. */
function observeMeasure(name) {
  window.nextMeasure = new Promise((resolve) =>
    new PerformanceObserver((entries) =>
      entries.getEntriesByName(name).forEach(({ duration }) => resolve(duration)),
    ).observe({ type: "measure" }),
  );
}

/** Seeks backward. Before every second seek, the pointer arrives and waits for its thumbnail. */
async function measureThumbnails(page) {
  const latenciesMs = { thumbnail: [], seek_after_thumbnail: [], seek_alone: [] };
  const { x, y, width, height } = await page.locator("#position").boundingBox();
  const { durationS } = FILMS.feature;
  for (let index = 0, timeS = durationS - 4.5; timeS > 2; index++, timeS -= 4.125) {
    await page.mouse.move(x, y - 100);
    await sleep(1500);
    if (index % 2 === 0) {
      await page.evaluate(observeMeasure, "hover-to-thumbnail");
      await page.mouse.move(x + (width * timeS) / durationS, y + height / 2);
      latenciesMs.thumbnail.push(await page.evaluate(() => window.nextMeasure));
    }
    const { firstFrameMs } = await seekTo(page, timeS);
    latenciesMs[index % 2 === 0 ? "seek_after_thumbnail" : "seek_alone"].push(firstFrameMs);
  }
  const summarize = (values) => [0.5, 1].map((ratio) => Math.round(getPercentile(values, ratio)));
  return Object.fromEntries(
    Object.entries(latenciesMs).map(([name, values]) => [
      `${name}_median_and_max_ms`,
      summarize(values),
    ]),
  );
}

/** A link is its downlink and uplink in Mbit/s, its RTT in ms and its loss ratio. */
const CASES = {
  "1.5-mbit": () => watchFilm("feature", [1.5, 0.5, 60], measurePlayback),
  "4-mbit": () => watchFilm("feature", [4, 1, 60], measurePlayback),
  "20-mbit": () => watchFilm("feature", [20, 5, 60, 0.003], measurePlayback),
  outage: () => watchFilm("feature", [20, 5, 60], measureOutage),
  scrubbing: () => watchFilm("feature", [50, 10, 45], measureScrubbing),
  start: () => watchFilm("feature", [50, 10, 45], measureStart),
  "slow-start": () => watchFilm("feature", [4, 1, 60], measureStart),
  thumbnails: () => watchFilm("feature", [50, 10, 45], measureThumbnails),
  "slow-thumbnails": () => watchFilm("feature", [10, 2, 60], measureThumbnails),
  "short-gop": () => watchFilm("shortGop", [50, 10, 45], measureSeeks),
  "long-gop": () => watchFilm("longGop", [50, 10, 45], measureSeeks),
};

const { values: options, positionals } = parseArgs({
  options: { "data-dir": { type: "string" }, "upload-only": { type: "boolean" } },
  allowPositionals: true,
});
const caseNames = positionals.length > 0 ? positionals : Object.keys(CASES);
const unknownName = caseNames.find((name) => !(name in CASES));
if (unknownName !== undefined) {
  throw new Error(`unknown case ${unknownName}: expected one of ${Object.keys(CASES)}`);
}
const directory = options["data-dir"];
if (directory !== undefined) {
  await mkdir(directory, { recursive: true });
}
const cluster = await Cluster.start({
  tabCount: 12,
  extraArguments: ["--listen-ip", PUBLIC_IP],
  directory,
});
try {
  const { hostname: host, port } = new URL(cluster.urls.storefront);
  const proxy = createServer({ noDelay: true }, (socket) =>
    pipeline(socket, connect({ host, port, noDelay: true }), socket, () => socket.destroy()),
  ).listen(80, PUBLIC_IP);
  cluster.addCleanup(() => proxy.close());
  if (options["upload-only"]) {
    for (const name of Object.keys(FILMS)) {
      await uploadFilm(name);
    }
  } else {
    for (const name of caseNames) {
      console.log(JSON.stringify({ case: name, ...(await CASES[name]()) }));
    }
  }
} finally {
  await cluster.stop();
}
