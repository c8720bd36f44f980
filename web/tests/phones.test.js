// The player on a phone's viewport in both orientations, by touch and by keyboard.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { auditPage } from "./support/audit.js";
import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser } from "./support/default-browser.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { getTime, seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const VIEWPORTS = { portrait: { width: 360, height: 640 }, landscape: { width: 740, height: 320 } };

/** A coarse pointer that cannot hover, and no desktop button for picture-in-picture, which takes taps. */
const FIREFOX_PREFERENCES = {
  "ui.primaryPointerCapabilities": 1,
  "ui.allPointerCapabilities": 1,
  "media.videocontrols.picture-in-picture.video-toggle.enabled": false,
};

let cluster, film, browser, page;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const subtitles = [
    ...(await generateSubtitles(cluster.directory, "fr", "Bonjour,\nle monde")),
    // Its label is long.
    ...(await generateSubtitles(cluster.directory, "pt-BR-x-surdos", "Bom dia")),
  ];
  const options = { source: "testsrc2=size=320x180:rate=25", videoKbitS: 100 };
  const path = await generateFilm(cluster.directory, options);
  film = await cluster.runCommand("upload", path, "--rendition=144p", ...subtitles);
});

after(() => cluster?.stop());

async function openPlayer(viewport, link = film.link) {
  page = Object.assign(await browser.newPage(), { errors: [] });
  page.on("pageerror", (error) => page.errors.push(error.stack));
  await page.setViewport({ ...viewport, hasTouch: true, isMobile: true });
  await page.evaluateOnNewDocument(() => location.protocol === "http:" && localStorage.clear());
  await page.goto(cluster.getPlayerUrl(link));
  await page.waitForSelector("#overlay-action", { visible: true });
}

function getBox(selector) {
  return page.$eval(selector, (element) => element.getBoundingClientRect().toJSON());
}

/** Unlike `page.tap`, it never scrolls. */
async function tapElement(selector, ratioX = 0.5, ratioY = 0.5) {
  const { x, y, width, height } = await getBox(selector);
  await page.touchscreen.tap(Math.round(x + width * ratioX), Math.round(y + height * ratioY));
}

function waitForOpacity(expected) {
  const getOpacity = () => page.$eval("#controls", (element) => getComputedStyle(element).opacity);
  return waitUntil(`the opacity is ${expected}`, async () => (await getOpacity()) === expected);
}

function waitForVideo(name, expected) {
  const getValue = () => page.$eval("video", (video, name) => video[name], name);
  return waitUntil(`${name} is ${expected}`, async () => (await getValue()) === expected);
}

async function assertInViewport(selectors, viewport) {
  for (const selector of selectors) {
    const { left, top, right, bottom, width } = await getBox(selector);
    const isInside = Math.min(left, top, viewport.width - right, viewport.height - bottom) > -1;
    assert.ok(isInside && width > 0, selector);
  }
}

/** Runs in the page. */
function isTruncated(menu) {
  const copy = menu.parentElement.appendChild(menu.cloneNode(true));
  Object.assign(copy.style, { position: "absolute", width: "max-content", maxWidth: "none" });
  const requiredWidth = copy.offsetWidth;
  copy.remove();
  return menu.offsetWidth < requiredWidth;
}

/** Runs in the page. Returns the CSS pixels in which two PNG screenshots differ. */
async function findDifferentPixels(screenshots) {
  const [first, second] = await Promise.all(
    screenshots.map(async (base64) => {
      const bytes = Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));
      const canvas = new OffscreenCanvas(innerWidth, innerHeight).getContext("2d");
      canvas.drawImage(await createImageBitmap(new Blob([bytes])), 0, 0, innerWidth, innerHeight);
      return canvas.getImageData(0, 0, innerWidth, innerHeight).data;
    }),
  );
  const { bottom } = document.querySelector("video").getBoundingClientRect();
  const indices = [...Array(innerWidth * innerHeight).keys()];
  return indices
    .filter((index) => Math.abs(first[4 * index + 1] - second[4 * index + 1]) > 24)
    .map((index) => [index % innerWidth, Math.floor(index / innerWidth)])
    .filter(([, y]) => y < bottom);
}

/** No API reports where a cue is, so this compares the paused picture with and without it. */
async function assertSubtitlesAreUncovered() {
  const captureStableScreenshot = async () => {
    let previous;
    return waitUntil("the picture is stable", async () => {
      await sleep(300);
      const screenshot = await page.screenshot({ encoding: "base64" });
      return previous === (previous = screenshot) && screenshot;
    });
  };
  const countCues = () =>
    [...document.querySelectorAll("track")].filter(({ track }) => track.activeCues?.length).length;
  const screenshots = [];
  for (const name of ["", "subtitle:fr"]) {
    await page.select("#subtitles", name);
    await waitUntil(
      `the subtitles are "${name}"`,
      async () => (await page.evaluate(countCues)) > 0 === (name !== ""),
    );
    screenshots.push(await captureStableScreenshot());
  }
  const pixels = await page.evaluate(findDifferentPixels, screenshots);
  const [button, bar] = [await getBox("#play"), await getBox("#chapter-bar")];
  const isInButton = (x, y) =>
    button.left <= x && x < button.right && button.top <= y && y < button.bottom;
  assert.ok(pixels.length > 500, `${pixels.length} pixels`);
  const covered = pixels.filter(([x, y]) => y >= bar.top || isInButton(x, y));
  assert.equal(covered.length, 0, `${covered.length} pixels from ${covered[0]} are covered`);
}

for (const engine of ["chromium", "firefox"]) {
  describe(engine, () => {
    before(async () => {
      browser = await launchDefaultBrowser(cluster, engine, engine, undefined, FIREFOX_PREFERENCES);
    });

    after(() => browser.close());

    afterEach(async () => {
      await page.close();
      assert.deepEqual(page.errors, []);
    });

    for (const [orientation, viewport] of Object.entries(VIEWPORTS)) {
      test(`in ${orientation}, every control and setting is on the first screen`, async () => {
        await openPlayer(viewport);
        await auditPage(page, `${engine}-${orientation}-start`);
        await tapElement("#overlay-action");
        await waitForPlayback(page);
        await page.keyboard.press("k");
        await waitForOpacity("1");
        await tapElement("#settings-button");
        await page.waitForSelector("#speed", { visible: true });
        await page.select("#subtitles", "subtitle:fr");
        const menus = ["#subtitles", "#audio", "#quality", "#speed"];
        await assertInViewport(menus, viewport);
        for (const selector of menus) {
          assert.equal(await page.$eval(selector, isTruncated), false, selector);
        }
        await auditPage(page, `${engine}-${orientation}-settings`);
        await tapElement("video", 0.1, 0.3);
        await page.waitForSelector("#settings", { hidden: true });
        await assertInViewport(["video", "#play", "#position", "#fullscreen"], viewport);
        await page.waitForFunction(() =>
          [...document.querySelectorAll("track")].some(({ track }) => track.activeCues?.length),
        );
        await auditPage(page, `${engine}-${orientation}-paused`);
        await assertSubtitlesAreUncovered();
        await tapElement("#fullscreen");
        await page.waitForFunction(() => document.fullscreenElement);
        await assertSubtitlesAreUncovered();
        await tapElement("#play");
        await waitForVideo("paused", false);
      });
    }

    test("hidden controls take no tap, a tap toggles them, and a double tap skips", async () => {
      await openPlayer(VIEWPORTS.landscape);
      await tapElement("#overlay-action");
      await waitForOpacity("0");
      await tapElement("#position", 0.9);
      await waitForOpacity("1");
      const startS = await getTime(page);
      assert.ok(startS < 60, `${startS} s`);
      await tapElement("video", 0.5, 0.1);
      await waitForOpacity("0");
      // Firefox often calls no frame callback for a seek that directly follows a pause.
      await seekTo(page, 50);
      await page.keyboard.press("k");
      await waitForVideo("paused", true);
      const { width, height } = VIEWPORTS.landscape;
      for (const [ratio, stepS] of [
        [0.9, 10],
        [0.1, -10],
      ]) {
        const previousS = await getTime(page);
        // On a loaded machine, two taps can be too far apart.
        const offsetS = await waitUntil("a double tap skips", async () => {
          await page.touchscreen.tap(width * ratio, height / 4);
          await page.touchscreen.tap(width * ratio, height / 4);
          return Math.round((await getTime(page)) - previousS);
        });
        assert.ok(offsetS / stepS > 0 && offsetS % stepS === 0, `${offsetS} s`);
      }
    });

    test("in full screen, an overlay's button takes the first tap after the controls faded", async () => {
      const { link } = await cluster.runCommand("grant", film.title_id, "--chapter=1");
      await openPlayer(VIEWPORTS.landscape, link);
      await tapElement("#fullscreen");
      await page.waitForFunction(() => document.fullscreenElement);
      await tapElement("#overlay-action");
      await waitForOpacity("0");
      const [picture, scrubber] = [await getBox("video"), await getBox("#scrubber")];
      assert.ok(picture.bottom - scrubber.top < picture.height / 4);
      await seekTo(page, 39);
      await page.waitForSelector("#overlay-alternative", { visible: true });
      await auditPage(page, `${engine}-landscape-locked`);
      await tapElement("#overlay-alternative");
      await waitForPlayback(page);
    });

    test("the keyboard alone starts the film and changes its settings", async () => {
      await openPlayer({ width: 1280, height: 800 });
      const getFocusId = () => page.evaluate(() => document.activeElement.id);
      const pressTabUntil = (id) =>
        waitUntil(`${id} has the focus`, async () => {
          await page.keyboard.press("Tab");
          return (await getFocusId()) === id;
        });
      await pressTabUntil("overlay-action");
      await page.keyboard.press("Enter");
      await waitForPlayback(page);
      await pressTabUntil("settings-button");
      await page.keyboard.press("Enter");
      await pressTabUntil("speed");
      await page.keyboard.press("ArrowDown");
      await waitForVideo("playbackRate", 1.25);
      await auditPage(page, `${engine}-keyboard`);
      await page.keyboard.press("Escape");
      assert.equal(await getFocusId(), "settings-button");
      await page.keyboard.press("<");
      await waitForVideo("playbackRate", 1);
    });
  });
}
