// The player with a film whose bit rate is high enough for the reordered segment layout.

import assert from "node:assert/strict";
import { stat } from "node:fs/promises";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser, openDefaultPage } from "./support/default-browser.js";
import { FRAME_RATE, generateFilm } from "./support/film.js";
import { captureSeek, getTime, seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const DURATION_S = 60;
const SEGMENT_DURATION_S = 2;

let cluster, context, sourcePath, sourcePage, url;

/** Opens the uploaded file in a plain video element, with a slider that `captureSeek` can move. */
async function openSourcePage() {
  const page = await context.newPage();
  await page.setContent('<video></video><input id="position" type="number"><input type="file">');
  await page.setInputFiles("[type=file]", sourcePath);
  await page.evaluate(async () => {
    const [video, slider, picker] = document.querySelectorAll("video, input");
    slider.oninput = () => (video.currentTime = slider.valueAsNumber);
    video.src = URL.createObjectURL(picker.files[0]);
    await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
  });
  return page;
}

async function openPausedPlayer({ isRelayOnly = false } = {}) {
  const page = await openPage(context, url);
  await page.getByLabel("Relay only").setChecked(isRelayOnly);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  await page.keyboard.press("k");
  await page.evaluate(() => {
    window.seekByteCounts = [];
    new PerformanceObserver((entries) => {
      for (const { detail } of entries.getEntriesByName("seek-to-verified-segment")) {
        window.seekByteCounts.push(detail.direct_bytes + detail.relayed_bytes);
      }
    }).observe({ type: "measure" });
  });
  return page;
}

/** Checks that the first frame after a seek has the time and the pixels of the source's frame. */
async function assertExactFrame(page, timeS) {
  const expected = await sourcePage.evaluate(captureSeek, timeS);
  assert.deepEqual(await page.evaluate(captureSeek, timeS), expected);
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  // Temporal noise makes the non-reference frames large.
  sourcePath = await generateFilm(cluster.directory, {
    chapterDurationS: DURATION_S / 3,
    source: `testsrc2=size=640x360:rate=${FRAME_RATE},noise=alls=40:allf=t`,
    videoKbitS: 4000,
  });
  const film = await cluster.runCommand("upload", sourcePath, "--no-renditions");
  url = cluster.getPlayerUrl(film.link);
  context = await launchProfile(cluster, "viewer");
  // Each test starts from the beginning.
  await context.addInitScript(() => location.protocol === "http:" && localStorage.clear());
  sourcePage = await openSourcePage();
});

after(() => cluster?.stop());

async function checkSeeks(page) {
  // Descending, so that no target is buffered.
  for (const timeS of [55.98, 49.02, 43.94, 36.02, 30.06, 25.9, 19.86, 12.5]) {
    await assertExactFrame(page, timeS);
    await page.keyboard.press("k");
    await waitForPlayback(page, 1);
    await page.keyboard.press("k");
  }
}

test("seeks in Chromium show the source's frame and play on", async () => {
  const page = await openPausedPlayer();
  await checkSeeks(page);
  assert.deepEqual(context.pageErrors, []);
  await page.close();
});

// The counts include duplicates, which a viewer requests only if it has several paths.
test("seeks in Chromium skip bytes", async () => {
  const page = await openPausedPlayer({ isRelayOnly: true });
  await checkSeeks(page);
  const segmentLength = ((await stat(sourcePath)).size * SEGMENT_DURATION_S) / DURATION_S;
  const byteCounts = await page.evaluate(() => window.seekByteCounts);
  assert.ok(Math.min(...byteCounts) < 0.9 * segmentLength, `${byteCounts} of ${segmentLength}`);
  assert.deepEqual(context.pageErrors, []);
  await page.close();
});

test("seeks within one segment in Chromium show the frames that earlier ones skipped", async () => {
  const page = await openPausedPlayer();
  // The targets that follow a lower one are buffered.
  for (const offsetS of [1.9, 1.86, 1.82, 1.98, 1.1, 1.5, 1.14, 0.3, 0.02, 0.7]) {
    await assertExactFrame(page, 54 + offsetS);
  }
  await page.keyboard.press("k");
  await waitForPlayback(page, SEGMENT_DURATION_S);
  assert.deepEqual(context.pageErrors, []);
  await page.close();
});

test("Firefox plays across segments from the start and after a seek", async () => {
  const page = await openDefaultPage(await launchDefaultBrowser(cluster, "other", "firefox"), url);
  await page.locator("#overlay button::-p-text(Start watching)").click();
  await waitForPlayback(page, SEGMENT_DURATION_S + 0.5);
  await seekTo(page, 51.5);
  await waitUntil("the next segment is reached", async () => (await getTime(page)) > 52);
  await waitForPlayback(page);
  assert.deepEqual(page.errors, []);
});
