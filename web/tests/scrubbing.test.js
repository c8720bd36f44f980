// Thumbnails on the scrubber, and links that name a time.

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser } from "./support/default-browser.js";
import { generateFilm } from "./support/film.js";
import { getTime, seekTo, startWatching, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const DURATION_S = 120;

let cluster, link, browser, page;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  // A square's red value is twice the time in seconds.
  const source =
    "testsrc2=size=320x180:rate=25[picture];color=size=4x4:rate=25,format=rgb24," +
    "geq=r=2*T:g=0:b=0,scale=80:80[clock];[picture][clock]overlay";
  const path = await generateFilm(cluster.directory, { source, videoKbitS: 500 });
  const film = await cluster.runCommand("upload", path);
  ({ link } = await cluster.runCommand("grant", film.title_id, "--chapter=1", "--chapter=3"));
});

after(() => cluster?.stop());

async function openPlayer(viewport, query = "") {
  page = Object.assign(await browser.newPage(), { errors: [] });
  page.on("pageerror", (error) => page.errors.push(error.stack));
  await page.setViewport(viewport);
  await page.evaluateOnNewDocument(() => location.protocol === "http:" && localStorage.clear());
  await page.goto(cluster.getPlayerUrl(link).replace("#", `${query}#`));
  await page.waitForSelector("#overlay-action", { visible: true });
}

async function startPaused(viewport) {
  await openPlayer(viewport);
  await page.click("#overlay-action");
  await waitForPlayback(page, 0.1);
  await page.keyboard.press("k");
}

async function locateTime(timeS) {
  const { x, y, width, height } = await (await page.$("#position")).boundingBox();
  return [x + (width * timeS) / DURATION_S, y + height / 2].map(Math.round);
}

/** Runs in the page. It returns the time in the visible thumbnail, or null without one. */
function readThumbnailTime() {
  const canvas = document.querySelector("#thumbnail");
  return canvas.checkVisibility()
    ? canvas.getContext("2d").getImageData(20, 20, 1, 1).data[0] / 2
    : null;
}

function waitForThumbnail(expectedS) {
  return waitUntil(`the thumbnail is of ${expectedS} s`, async () => {
    const timeS = await page.evaluate(readThumbnailTime);
    return timeS !== null && Math.abs(timeS - expectedS) < 2;
  });
}

for (const engine of ["chromium", "firefox"]) {
  describe(engine, () => {
    before(async () => (browser = await launchDefaultBrowser(cluster, engine, engine)));
    after(() => browser.close());

    afterEach(async () => {
      await page.close();
      assert.deepEqual(page.errors, []);
    });

    test("hovering shows the scene, except in a locked chapter", async () => {
      await startPaused({ width: 1280, height: 800 });
      for (const timeS of [31, 101]) {
        await page.mouse.move(...(await locateTime(timeS)));
        await waitForThumbnail(timeS - 1);
      }
      await auditPage(page, `${engine}-thumbnail`);
      await page.mouse.move(...(await locateTime(79)));
      await page.waitForFunction(() => /locked/.test(document.querySelector("#tooltip").innerText));
      assert.equal(await page.evaluate(readThumbnailTime), null);
    });

    test("a finger's drag shows thumbnails, and seeks where it ends", async () => {
      await startPaused({ width: 360, height: 640, hasTouch: true, isMobile: true });
      await page.touchscreen.touchStart(...(await locateTime(10)));
      for (const timeS of [31, 91]) {
        await page.touchscreen.touchMove(...(await locateTime(timeS)));
        await waitForThumbnail(timeS - 1);
      }
      await auditPage(page, `${engine}-thumbnail-portrait`);
      assert.ok((await getTime(page)) < 20);
      await page.touchscreen.touchEnd();
      await waitUntil("the film is at 91 s", async () => Math.abs((await getTime(page)) - 91) < 1);
      assert.equal(await page.evaluate(readThumbnailTime), null);
    });

    test("a link starts at its time", async () => {
      await openPlayer({ width: 1280, height: 800 }, "?t=1m35s");
      await page.click("#overlay-action");
      await waitForPlayback(page, 0.1);
      assert.ok((await getTime(page)) > 95);
      assert.equal(page.url(), cluster.getPlayerUrl(link));
    });
  });
}

test("a copied link names the time, and a link's time may be locked or invalid", async () => {
  const context = await launchProfile(cluster, "link", {
    permissions: ["clipboard-read", "clipboard-write"],
  });
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await page.keyboard.press("k");
  await seekTo(page, 25);
  await page.getByRole("button", { name: "Settings" }).click();
  await page.getByRole("button", { name: "Copy link to this time" }).click();
  await page.getByRole("button", { name: "Copied" }).waitFor();
  const url = await page.evaluate(() => navigator.clipboard.readText());
  for (const [time, expected] of [
    ["25", "Start at 0:25"],
    ["1:50", "Start at 1:50"],
    ["50", "Chapter 2 is locked"],
    ["1h", "Resume at 0:25"],
    ["-5", "Resume at 0:25"],
  ]) {
    await page.goto(url.replace("?t=25#", `?t=${time}#`));
    await page.getByText(expected).waitFor();
  }
  assert.deepEqual(context.pageErrors, []);
});
