// The player's controls under mouse, keyboard and touch, and resuming.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import {
  getTime,
  seekTo,
  selectSetting,
  startWatching,
  waitForPlayback,
} from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const PHONE = { viewport: { width: 360, height: 640 }, hasTouch: true, isMobile: true };

let cluster, context, film, url;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const subtitles = await generateSubtitles(cluster.directory, "fr", "Bonjour");
  const options = {
    chapterDurationS: 100,
    source: "testsrc2=size=320x180:rate=25",
    videoKbitS: 100,
  };
  const path = await generateFilm(cluster.directory, options);
  film = await cluster.runCommand("upload", path, "--rendition=144p", ...subtitles);
  url = cluster.getPlayerUrl(film.link);
});

afterEach(async () => {
  await context.close();
  assert.deepEqual(context.pageErrors, []);
});
after(() => cluster?.stop());

test("resumes the position, the tracks and the volume", async () => {
  context = await launchProfile(cluster, "resume");
  const page = await startWatching(context, url);
  await selectSetting(page, "Audio", { index: 1 });
  await selectSetting(page, "Subtitles", "subtitle:fr");
  await page.getByLabel("Volume").fill("0.25");
  await page.getByRole("button", { name: "Pause" }).click();
  await seekTo(page, 65);
  await page.getByText("1:05 / 5:00").waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Resume at 1:05" }).click();
  await waitForPlayback(page);
  assert.ok((await getTime(page)) > 65);
  assert.equal(await page.locator("#audio").evaluate((menu) => menu.selectedIndex), 1);
  assert.equal(await page.locator("video").evaluate((video) => video.volume), 0.25);
  await page.waitForFunction(() =>
    [...document.querySelector("video").textTracks].some((track) => track.activeCues?.length),
  );
});

test("a double click on start and a drag from the end keep playing, and Space pauses", async () => {
  context = await launchProfile(cluster, "mouse");
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).dblclick();
  await waitForPlayback(page);
  const { x, y, width } = await page.getByLabel("Position").boundingBox();
  await page.mouse.move(x + width - 1, y + 10);
  await page.mouse.down();
  await page.waitForFunction(() => document.querySelector("video").ended);
  await page.mouse.move(x + width / 2, y + 10);
  await page.mouse.up();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 151);
  await page.getByRole("button", { name: /Three/ }).click();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 201);
  await page.keyboard.press(" ");
  await page.getByRole("button", { name: "Play", exact: true }).waitFor();
  assert.ok((await getTime(page)) > 201);
});

test("a drag past the end seeks where it is released, and keeps playing", async () => {
  context = await launchProfile(cluster, "drag");
  const page = await startWatching(context, url);
  const { x, y, width } = await page.getByLabel("Position").boundingBox();
  const dragPastEnd = async () => {
    await page.mouse.move(x + 10, y + 10);
    await page.mouse.down();
    await page.mouse.move(x + width + 20, y + 10);
  };
  await dragPastEnd();
  await page.mouse.move(x + width / 2, y + 10);
  await page.mouse.up();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 151);
  await dragPastEnd();
  await page.mouse.up();
  await page.waitForFunction(() => document.querySelector("video").ended);
  await page.getByText("5:00 / 5:00").waitFor();
  assert.equal(await page.locator(".dragging, .previewing").count(), 0);
  await page.keyboard.press("k");
  await waitForPlayback(page);
});

test("on a phone, a vertical swipe does not seek, and a tap does", async () => {
  context = await launchProfile(cluster, "phone", PHONE);
  const page = await startWatching(context, url);
  const { x, y, width } = await page.getByLabel("Position").boundingBox();
  const session = await context.newCDPSession(page);
  const sendTouch = (type, ...touchPoints) =>
    session.send("Input.dispatchTouchEvent", { type, touchPoints });
  for (const offset of [0, 20, 40, 60]) {
    await sendTouch(offset === 0 ? "touchStart" : "touchMove", {
      x: x + width * 0.9,
      y: y + 15 - offset,
    });
  }
  await sendTouch("touchEnd");
  await waitForPlayback(page);
  assert.ok((await getTime(page)) < 140);
  await page.keyboard.press("k");
  await page.getByLabel("Position").tap();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 140);
});

test("a phone reads further ahead than a desktop", async () => {
  context = await launchProfile(cluster, "tunnel", PHONE);
  const page = await startWatching(context, url);
  await page.locator("video").evaluate((video) => (video.playbackRate = 16));
  await page.waitForFunction(() => {
    const { buffered, currentTime } = document.querySelector("video");
    return buffered.end(buffered.length - 1) - currentTime > 40;
  });
});

test("with an iPhone's APIs, the player follows the source's events and has full screen", async () => {
  context = await launchProfile(cluster, "iphone", PHONE);
  await context.addInitScript(() => {
    window.ManagedMediaSource = class extends MediaSource {
      constructor() {
        window.source = super();
      }
    };
    delete window.MediaSource;
    delete Document.prototype.fullscreenEnabled;
    HTMLVideoElement.prototype.webkitEnterFullscreen = () => (window.isFullscreen = true);
  });
  const page = await startWatching(context, url);
  const sendEvent = (type) =>
    page.evaluate((type) => window.source.dispatchEvent(new Event(type)), type);
  const getBufferEnd = () => page.locator("video").evaluate((video) => video.buffered.end(0));
  await sendEvent("endstreaming");
  await page.keyboard.press("k");
  await sleep(1000);
  assert.ok((await getBufferEnd()) < (await getTime(page)) + 15);
  await sendEvent("startstreaming");
  await waitUntil("the buffer is full", async () => (await getBufferEnd()) > 30);
  await page.getByRole("button", { name: "Full screen" }).tap();
  await page.waitForFunction(() => window.isFullscreen);
});

test("picture-in-picture ends at a locked chapter, and the speed outlasts its stream", async () => {
  context = await launchProfile(cluster, "picture-in-picture");
  const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=1");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await selectSetting(page, "Speed", "2");
  await page.getByRole("button", { name: "Picture-in-picture" }).click();
  await page.waitForFunction(() => document.pictureInPictureElement);
  await seekTo(page, 99);
  await page.waitForFunction(() => !document.pictureInPictureElement);
  await page.getByRole("button", { name: "Watch again" }).click();
  await waitForPlayback(page);
  assert.equal(await page.locator("video").evaluate((video) => video.playbackRate), 2);
});

test("a link to one chapter offers to watch it again", async () => {
  context = await launchProfile(cluster, "chapter");
  const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=2");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await seekTo(page, 199);
  await page.getByRole("button", { name: "Watch again" }).click();
  await waitForPlayback(page);
  assert.ok((await getTime(page)) < 199);
});

// WebKitGTK can stop at the end of the audio, before the end of the video, without an `ended` event.
test("playback that stops just before its end offers to watch it again", async () => {
  context = await launchProfile(cluster, "stopped");
  const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=1");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await page.locator("video").evaluate((video) => (video.playbackRate = 0));
  await seekTo(page, 99);
  await page.locator("video").evaluate((video) => (video.currentTime = 99.98));
  await page.getByRole("button", { name: "Watch again" }).waitFor();
});

test("playback that is at its end without an ended event offers to watch it again", async () => {
  context = await launchProfile(cluster, "silent-end");
  const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=1");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await page.locator("video").evaluate((video) => (video.playbackRate = 0));
  await seekTo(page, 99);
  await page.locator("video").evaluate((video) => {
    // WebKitGTK can report this while it neither pauses nor fires the event.
    Object.defineProperty(video, "ended", { get: () => video.currentTime > 99.9 });
    video.currentTime = 99.98;
  });
  await page.getByRole("button", { name: "Watch again" }).waitFor();
});
