// The player in Firefox and WebKit, whose Media Source and autoplay rules differ from Chromium's.
// Playwright drives only its own builds of them, so these tests use a smaller interface.
// TEST_ENGINES=Firefox,WebKit adds WebKitGTK (docs/contributor/testing.md).

import assert from "node:assert/strict";
import { after, afterEach, before, describe, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { getText, launchDefaultBrowser } from "./support/default-browser.js";
import { FRAME_RATE, generateFilm, generateSubtitles } from "./support/film.js";
import { getTime, seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";
import { openWebKitPage } from "./support/webkit.js";

const PAGE_FACTORIES = {
  Firefox: async () => (await launchDefaultBrowser(cluster, "viewer", "firefox")).newPage(),
  WebKit: () => openWebKitPage(cluster),
};

let cluster, film, page;

async function openPlayer(link = film.link) {
  await page.goto("about:blank");
  await page.goto(cluster.getPlayerUrl(link));
  await page.evaluate(() => {
    window.errors = [];
    addEventListener("error", ({ message }) => window.errors.push(message));
    addEventListener("unhandledrejection", ({ reason }) => window.errors.push(String(reason)));
  });
}

function waitForOverlay(pattern) {
  const getVisibleText = () => document.querySelector("#overlay:not([hidden])")?.innerText;
  return waitUntil(`the overlay matches ${pattern}`, async () =>
    pattern.test(await page.evaluate(getVisibleText)),
  );
}

async function clickPlay(pattern = /Start watching/) {
  await waitForOverlay(pattern);
  await page.click("#overlay button:not([hidden])");
  await waitForPlayback(page);
}

function selectOption(id, value) {
  const menu = document.getElementById(id);
  menu.value = value ?? menu.options[1].value;
  menu.dispatchEvent(new Event("change", { bubbles: true }));
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const subtitles = await generateSubtitles(cluster.directory, "fr", "Bonjour");
  const source = `testsrc2=size=320x180:rate=${FRAME_RATE}`;
  const path = await generateFilm(cluster.directory, { source });
  film = await cluster.runCommand("upload", path, "--rendition=144p", ...subtitles);
});

after(() => cluster?.stop());

for (const engine of (process.env.TEST_ENGINES ?? "Firefox").split(",")) {
  describe(engine, () => {
    before(async () => (page = await PAGE_FACTORIES[engine]()));

    afterEach(async () => {
      const errors = await page.evaluate(() => window.errors);
      // The player saves its position when it is unloaded.
      await page.goto(cluster.urls.storefront);
      await page.evaluate(() => localStorage.clear());
      assert.deepEqual(errors, []);
    });

    test("the click's own handler calls play()", async () => {
      await openPlayer();
      await page.evaluate(() => {
        const video = document.querySelector("video");
        video.play = () => {
          window.playEventType ??= window.event?.type ?? "none";
          return HTMLMediaElement.prototype.play.call(video);
        };
      });
      await clickPlay();
      assert.equal(await page.evaluate(() => window.playEventType), "click");
    });

    test("cold seeks show the target's frame while paused, and play on from it", async () => {
      await openPlayer();
      await clickPlay();
      await page.keyboard.press("k");
      await page.evaluate(() => {
        const video = document.querySelector("video");
        video.requestVideoFrameCallback(function recordFrame(_, { mediaTime }) {
          window.frameTimeS = mediaTime;
          video.requestVideoFrameCallback(recordFrame);
        });
      });
      for (const targetS of [90, 50.13, 90.9, 51.99]) {
        await seekTo(page, targetS);
        await waitUntil(`the frame at ${targetS} s is shown`, async () => {
          const frameTimeS = await page.evaluate(() => window.frameTimeS);
          return Math.abs(frameTimeS - targetS) <= 1 / FRAME_RATE;
        });
      }
      await page.keyboard.press("k");
      await waitForPlayback(page, 2);
      await seekTo(page, 101.3);
      await waitForPlayback(page, 2);
    });

    test("a burst of seeks ends at the last target", async () => {
      await openPlayer();
      await clickPlay();
      for (const key of "lll") {
        await page.keyboard.press(key);
      }
      await seekTo(page, 45);
      await waitForPlayback(page);
      const timeS = await getTime(page);
      assert.ok(timeS > 45 && timeS < 90, `${timeS} s`);
    });

    test("the menus switch tracks, and a reload resumes with them", async () => {
      await openPlayer();
      await clickPlay();
      await page.evaluate(selectOption, "audio");
      await page.evaluate(selectOption, "subtitles", "subtitle:fr");
      await page.evaluate(selectOption, "quality", "video:144p");
      await waitUntil("the height is 144", () =>
        page.evaluate(() => document.querySelector("video").videoHeight === 144),
      );
      await page.keyboard.press("k");
      await seekTo(page, 45);
      await waitUntil("the time is shown", async () =>
        /0:45/.test(await getText(page, "controls")),
      );
      await openPlayer();
      await clickPlay(/Resume at 0:45/);
      await waitUntil("the subtitles are shown", () =>
        page.evaluate(() =>
          [...document.querySelector("video").textTracks].some((track) => track.activeCues?.length),
        ),
      );
    });

    test("a link to one chapter plays to its end, and again", async () => {
      await openPlayer((await cluster.runCommand("grant", film.title_id, "--chapter=2")).link);
      await clickPlay();
      await seekTo(page, 79);
      await clickPlay(/Watch again/);
      assert.ok((await getTime(page)) < 79);
    });

    test("an altered link gets a message", async () => {
      await openPlayer(film.link.slice(0, -30));
      await waitForOverlay(/truncated or altered/);
    });
  });
}
