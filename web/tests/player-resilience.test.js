// The player in browsers that lack a feature, after media errors, and with the keyboard alone.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import {
  getTime,
  seekTo,
  selectSetting,
  startWatching,
  waitForPlayback,
} from "./support/player.js";
import { waitUntil } from "./support/wait.js";

let cluster, context, film, url;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const options = { source: "testsrc2=size=320x180:rate=25", videoKbitS: 100 };
  film = await cluster.runCommand(
    "upload",
    await generateFilm(cluster.directory, options),
    "--rendition=144p",
    ...(await generateSubtitles(cluster.directory, "de", "Hallo")),
    ...(await generateSubtitles(cluster.directory, "fr", "Bonjour")),
  );
  url = cluster.getPlayerUrl(film.link);
  await cluster.runCommand("publish", film.title_id, "--offer=film=free", "--offer=subtitles=1");
});

beforeEach(async (t) => {
  context = await launchProfile(cluster, t.name.replace(/\W/g, "-"));
});

afterEach(async () => {
  await context.close();
  assert.deepEqual(context.pageErrors, []);
});

after(() => cluster?.stop());

/** An initialization script that makes the browser reject media types that contain `codec`. */
function disableCodec(codec) {
  const { isTypeSupported } = MediaSource;
  MediaSource.isTypeSupported = (type) => !type.includes(codec) && isTypeSupported(type);
  for (const [prototype, name] of [
    [MediaSource.prototype, "addSourceBuffer"],
    [SourceBuffer.prototype, "changeType"],
  ]) {
    const method = prototype[name];
    prototype[name] = function (type) {
      return method.call(this, type.replace(codec, "none"));
    };
  }
}

/** An initialization script that corrupts the appends of the next `window.corruptCount` streams. */
function corruptAppends() {
  const { appendBuffer } = SourceBuffer.prototype;
  const failedUrls = (window.failedUrls = new Set());
  SourceBuffer.prototype.appendBuffer = function (bytes) {
    const { src } = document.querySelector("video");
    if (failedUrls.size < window.corruptCount) {
      failedUrls.add(src);
    }
    if (failedUrls.has(src)) {
      // The parser expects a new box after `abort`, and rejects an empty movie box.
      this.abort();
      bytes = new TextEncoder().encode("\0\0\0\x08moov");
    }
    appendBuffer.call(this, bytes);
  };
}

async function startFailingPlayback(playerUrl) {
  await context.addInitScript(corruptAppends);
  const page = await startWatching(context, playerUrl);
  await page.evaluate(() => (window.corruptCount = Infinity));
  await page.getByText("its decoder or the audio output keeps failing").waitFor();
  return page;
}

function waitForTime(page, timeS) {
  return waitUntil(`the position is past ${timeS} s`, async () => (await getTime(page)) > timeS);
}

test("a browser without the main track's decoder plays another rendition", async () => {
  const path = join(cluster.directory, "vp9.mp4");
  const encoding = "-t 6 -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 25 -b:v 100k";
  const source = "-v error -f lavfi -i testsrc2=size=320x180:rate=25";
  await runProgram("ffmpeg", [...`${source} ${encoding}`.split(" "), path]);
  const { link } = await cluster.runCommand("upload", path, "--rendition=144p");
  await context.addInitScript(disableCodec, "vp09");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await page.waitForFunction(() => document.querySelector("video").ended);
  assert.equal(await page.locator("video").evaluate((video) => video.videoHeight), 144);
  assert.deepEqual(await page.locator("#quality option").allTextContents(), ["Auto", "144p"]);
});

test("a browser without any of the film's decoders is told the codec", async () => {
  await context.addInitScript(disableCodec, "avc1");
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).click();
  await page.getByText(/has no decoder for this film's video .*avc1/).waitFor();
});

test("playback continues at its position after a media error", async () => {
  await context.addInitScript(corruptAppends);
  const page = await startWatching(context, url);
  await seekTo(page, 50);
  await page.evaluate(() => (window.corruptCount = 1));
  await page.waitForFunction(() => {
    const video = document.querySelector("video");
    return window.failedUrls.size > 0 && !window.failedUrls.has(video.src) && video.currentTime > 0;
  });
  assert.ok((await getTime(page)) >= 50);
  await waitForPlayback(page);
});

test("repeated media errors are shown, and a seek then replaces the failed stream", async () => {
  const page = await startFailingPlayback(url);
  assert.equal(await page.evaluate(() => window.failedUrls.size), 4);
  await page.evaluate(() => (window.corruptCount = 0));
  await page.getByRole("button", { name: /Three/ }).click();
  await waitForTime(page, 81);
});

test("Try again plays while the storefront does not answer", async () => {
  const storeUrl = new URL(`?title=${film.title_id}`, cluster.urls.storefront);
  const store = await openPage(context, storeUrl.href);
  await store.getByRole("button", { name: "Rent Whole film" }).click();
  await store.getByRole("link", { name: "Watch now" }).waitFor();
  const page = await startFailingPlayback(new URL(`player/${storeUrl.search}`, storeUrl).href);
  await page.evaluate(() => {
    window.corruptCount = 0;
    window.fetch = () => new Promise(() => {});
  });
  await page.getByRole("button", { name: "Try again" }).click();
  await waitForPlayback(page);
});

test("playback passes its buffer while the page's timers are throttled", async () => {
  await context.addInitScript(() => {
    const { setInterval } = window;
    window.setInterval = (run, delayMs) => setInterval(() => window.isThrottled || run(), delayMs);
  });
  const page = await startWatching(context, url);
  const timeS = await page.locator("video").evaluate((video) => {
    window.isThrottled = true;
    video.playbackRate = 8;
    return video.currentTime;
  });
  await waitForTime(page, timeS + 40);
});

test("a browser without frame callbacks, full screen and WebRTC plays and seeks", async () => {
  await context.addInitScript(() => {
    delete HTMLVideoElement.prototype.requestVideoFrameCallback;
    delete HTMLVideoElement.prototype.cancelVideoFrameCallback;
    delete Element.prototype.requestFullscreen;
    delete Document.prototype.fullscreenEnabled;
    delete window.RTCPeerConnection;
  });
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForTime(page, 2);
  await page.keyboard.press("f");
  await page.getByRole("button", { name: /Three/ }).click();
  await waitForTime(page, 81);
});

test("the keyboard passes a locked subtitle track, and its focus stays in the player", async () => {
  const playerUrl = new URL(`player/?title=${film.title_id}`, cluster.urls.storefront).href;
  const page = await openPage(context, playerUrl);
  for (const name of ["See offers", "Unlock", "Start watching"]) {
    await page.getByRole("button", { name }).press("Enter");
  }
  await waitForPlayback(page);
  assert.equal(await page.evaluate(() => document.activeElement.id), "player");
  const menu = page.locator("#subtitles");
  assert.match(await menu.textContent(), /locked.*locked/);
  await page.getByRole("button", { name: "Settings" }).press("Enter");
  await page.keyboard.press("Tab");
  for (const expected of ["subtitle:de", "subtitle:fr"]) {
    await page.keyboard.press("ArrowDown");
    assert.equal(await menu.inputValue(), expected);
  }
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: /Unlock subtitles/ }).waitFor();
  assert.equal(await menu.inputValue(), "");
});

test("a locked chapter leads to the next granted one", async () => {
  const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=1", "--chapter=3");
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await seekTo(page, 39);
  await page.getByRole("button", { name: "Continue with chapter 3" }).click();
  await waitForTime(page, 81);
});

test("the quality survives a reload", async () => {
  const page = await startWatching(context, url);
  await selectSetting(page, "Quality", "video:144p");
  // The event makes the page render, which saves its progress.
  await page.locator("video").dispatchEvent("waiting");
  await page.reload();
  await page.getByRole("button", { name: /^(Start watching|Resume at .*)$/ }).click();
  await waitForPlayback(page);
  assert.equal(await page.locator("#quality").inputValue(), "video:144p");
  assert.equal(await page.locator("video").evaluate((video) => video.videoHeight), 144);
});
