// Which track of a 4K or HDR film plays on which screen, and with which decoders.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser } from "./support/default-browser.js";
import { runProgram } from "./support/fixture.js";
import { seekTo, selectSetting, startWatching, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const HDR_PICTURE =
  "-f lavfi -i testsrc2=s=320x180:r=25:d=8 -f lavfi -i sine=r=48000:d=8 -g 25 -pix_fmt yuv420p10le " +
  "-color_primaries bt2020 -colorspace bt2020nc -color_trc";

const SOURCES = {
  "vp9.webm": `${HDR_PICTURE} arib-std-b67 -deadline realtime`,
  "av1.mkv": `${HDR_PICTURE} smpte2084 -c:v libaom-av1 -usage realtime -cpu-used 8`,
  "hevc.mp4": `${HDR_PICTURE} smpte2084 -c:v libx265 -preset ultrafast -x265-params open-gop=0`,
  // Its two segments have about 5 MB each.
  "uhd.mp4":
    "-f lavfi -i testsrc2=s=3840x2160:r=2:d=4 -g 4 -preset ultrafast -pix_fmt yuv420p " +
    "-b:v 20M -minrate 20M -maxrate 20M -bufsize 20M -x264-params filler=1",
};

let cluster;
const urls = {};

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  for (const [name, options] of Object.entries(SOURCES)) {
    const path = join(cluster.directory, name);
    await runProgram("ffmpeg", ["-v", "error", ...options.split(" "), path]);
    const { link } = await cluster.runCommand(
      "upload",
      path,
      name === "uhd.mp4" ? "--rendition=1080p" : "--no-renditions",
    );
    urls[name] = cluster.getPlayerUrl(link);
  }
});

after(() => cluster?.stop());

/** Runs in the page. */
function describeFrame() {
  const video = document.querySelector("video");
  if (video.readyState >= video.HAVE_CURRENT_DATA) {
    const frame = new VideoFrame(video);
    const description = `${frame.displayHeight}p ${frame.colorSpace.transfer}`;
    frame.close();
    return description;
  }
}

function waitForFrame(page, expected) {
  return waitUntil(
    `the frame is ${expected}`,
    async () => (await page.evaluate(describeFrame)) === expected,
  );
}

test("an SDR screen gets the H.264 rendition, unless the viewer chooses HDR", async () => {
  const context = await launchProfile(cluster, "sdr");
  for (const [name, transfer] of [
    ["vp9.webm", "hlg"],
    ["av1.mkv", "pq"],
  ]) {
    const page = await startWatching(context, urls[name]);
    await page.keyboard.press("k");
    await waitForFrame(page, "180p bt709");
    await selectSetting(page, "Quality", { label: "180p HDR" });
    await seekTo(page, 4.5);
    await waitForFrame(page, `180p ${transfer}`);
    await page.close();
  }
  assert.deepEqual(context.pageErrors, []);
});

test("an HDR screen gets HDR, unless the browser lacks its decoder", async () => {
  const context = await launchProfile(cluster, "hdr");
  await context.addInitScript(() => {
    const { matchMedia } = window;
    window.matchMedia = (query) => matchMedia(query.includes("dynamic-range") ? "all" : query);
    const { isTypeSupported } = MediaSource;
    MediaSource.isTypeSupported = (type) => !type.includes("hvc1") && isTypeSupported(type);
  });
  for (const [name, expected] of [
    ["av1.mkv", "180p pq"],
    ["hevc.mp4", "180p bt709"],
  ]) {
    const page = await startWatching(context, urls[name]);
    await waitForFrame(page, expected);
    await page.close();
  }
  assert.deepEqual(context.pageErrors, []);
});

test("only a screen that can show 2160p gets it by itself", async () => {
  for (const [deviceScaleFactor, expectedHeight] of [
    [1, 1080],
    [3, 2160],
  ]) {
    const context = await launchProfile(cluster, `scale-${deviceScaleFactor}`, {
      deviceScaleFactor,
    });
    const page = await startWatching(context, urls["uhd.mp4"]);
    await page.keyboard.press("k");
    await page.waitForFunction(() => document.querySelector("video").buffered.end(0) > 3.9);
    await seekTo(page, 3);
    await waitForFrame(page, `${expectedHeight}p bt709`);
    await context.close();
  }
});

test("Firefox plays and seeks each HDR track that it offers", async () => {
  const page = await (await launchDefaultBrowser(cluster, "firefox", "firefox")).newPage();
  const playedNames = [];
  for (const name of ["vp9.webm", "av1.mkv", "hevc.mp4"]) {
    await page.goto("about:blank");
    await page.goto(urls[name]);
    await page.locator("#overlay-action").click();
    await waitForPlayback(page, 0.2);
    if ((await page.select("#quality", "video")).includes("video")) {
      await seekTo(page, 4.5);
      await waitForPlayback(page);
      playedNames.push(name);
    }
  }
  // HEVC depends on the system's decoders.
  assert.deepEqual(playedNames.slice(0, 2), ["vp9.webm", "av1.mkv"]);
});
