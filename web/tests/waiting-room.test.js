// One premiere, for which pages wait while hidden, throttled or suspended.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import {
  getText,
  hidePage,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { generateFilm } from "./support/film.js";
import { getTime, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const HOUR_MS = 3_600_000;

let cluster, titleId, titleUrl, startMs, suspendedPage, filmPage;
const hiddenPages = {};
/** The suspended page's requests fail if their URL matches. */
let blockedUrls = /^$/;

/** Runs in the page. Its timers stand still while it is hidden and plays nothing. */
function throttleTimers() {
  const { setTimeout, setInterval } = window;
  const isThrottled = () => document.hidden && !document.querySelector("video")?.currentTime;
  window.setInterval = (run, delayMs) => setInterval(() => isThrottled() || run(), delayMs);
  window.setTimeout = (run, delayMs, ...values) => {
    const runUnlessThrottled = () =>
      isThrottled() ? setTimeout(runUnlessThrottled, 100) : run(...values);
    return setTimeout(runUnlessThrottled, delayMs);
  };
}

/** Runs in the page. As on macOS, Linux and Android, `performance.now()` omits a suspension. */
function installClocks() {
  const [getElapsedMs, getDateMs] = [performance.now.bind(performance), Date.now];
  let [omittedMs, stoppedMs] = [0, undefined];
  performance.now = () => stoppedMs ?? getElapsedMs() - omittedMs;
  Date.now = () => getDateMs() + (window.dateOffsetMs ?? 0);
  window.suspend = () => (stoppedMs = performance.now());
  window.resume = () => ([omittedMs, stoppedMs] = [getElapsedMs() - stoppedMs, undefined]);
}

async function schedulePremiere(leadMs, ...options) {
  startMs = 1000 * Math.ceil((Date.now() + leadMs) / 1000);
  await cluster.runCommand("publish", titleId, "--showing", new Date(startMs).toJSON(), ...options);
}

async function takeSeat(page) {
  for (const text of ["Get a ticket", "Enter the waiting room", "Take your seat"]) {
    const selector = `xpath=//*[self::button or self::a][normalize-space()="${text}"]`;
    await (await page.waitForSelector(selector, { visible: true })).click();
  }
  return page;
}

/** A waiting room would otherwise learn of the move at its next poll. */
async function announceMove(page) {
  await page.evaluate(() => dispatchEvent(new Event("focus")));
  const isMoved = async () => !(await getText(page, "overlay-heading")).includes("days");
  await waitUntil("the page knows of the move", isMoved);
}

function waitForCommonPosition(page) {
  return waitUntil("the player is at the common position", async () => {
    const [beforeMs, timeS, afterMs] = [Date.now(), await getTime(page), Date.now()];
    const timeMs = startMs + 1000 * timeS;
    return timeS > 2 && timeMs > beforeMs - 2000 && timeMs < afterMs + 2000;
  });
}

/** Sets the clock of the film's page a minute ahead, until that page has asked for its state. */
async function skipMinute() {
  const request = filmPage.waitForRequest(/rentals$/);
  await filmPage.route(/api\/time/, (route) => request.then(() => route.continue()), { times: 1 });
  await filmPage.evaluate(() => (window.dateOffsetMs = (window.dateOffsetMs ?? 0) + 60_000));
  await request;
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const source = "testsrc2=size=160x90:rate=12";
  const film = { chapterDurationS: 100, source, videoKbitS: 50 };
  const path = await generateFilm(cluster.directory, film);
  ({ title_id: titleId } = await cluster.runCommand("upload", path));
  titleUrl = `${cluster.urls.storefront}?title=${titleId}`;
  await schedulePremiere(50 * HOUR_MS, "--offer", "film=free", "--seats", "3");
  const context = await launchProfile(cluster, "suspended");
  await context.addInitScript(installClocks);
  suspendedPage = await takeSeat(await openPage(context, titleUrl));
  await suspendedPage.route(
    (url) => blockedUrls.test(url.href),
    (route) => route.abort(),
  );
  filmPage = await openPage(context, titleUrl);
  await filmPage.getByText("The premiere starts in 2 days").waitFor();
  for (const product of ["chromium", "firefox"]) {
    const browser = await launchDefaultBrowser(cluster, product, product);
    hiddenPages[product] = await takeSeat(await openDefaultPage(browser, titleUrl, throttleTimers));
    await hidePage(hiddenPages[product]);
  }
  await schedulePremiere(15_000);
  await announceMove(suspendedPage);
  blockedUrls = /\/api\//;
  await suspendedPage.evaluate(() => window.suspend());
  await Promise.all(Object.values(hiddenPages).map(announceMove));
});

after(() => cluster?.stop());

test("a film's page that stays open follows a move and the sale of the last seat", async () => {
  await skipMinute();
  await filmPage.getByText(/The premiere (starts in 0:\d\d|has started)/).waitFor();
  await filmPage.getByText("Sold out").waitFor();
  await filmPage.getByText("The premiere has started").waitFor();
  await filmPage.getByRole("link", { name: "Watch now" }).waitFor();
});

for (const product of ["chromium", "firefox"]) {
  test(`the film starts in a hidden tab of ${product} whose timers stand still`, async () => {
    const page = hiddenPages[product];
    await waitForCommonPosition(page);
    assert.ok(await page.evaluate(() => document.hidden));
    assert.deepEqual(page.errors, []);
    await page.browser().close();
  });
}

test("a waiting room that cannot get the key names the cause", async () => {
  await waitUntil("the premiere has run for a while", () => Date.now() > startMs + 6000);
  await suspendedPage.evaluate(() => window.resume());
  await suspendedPage.getByText("The server did not answer").waitFor();
});

test("a device that was suspended over the start joins without the storefront's time", async () => {
  blockedUrls = /\/api\/time/;
  await waitForCommonPosition(suspendedPage);
});

test("a change of the device's clock does not move the film", async () => {
  await suspendedPage.evaluate(() => (window.dateOffsetMs = 60_000));
  const joinButton = suspendedPage.getByRole("button", { name: "Join the premiere" });
  await joinButton.waitFor();
  await waitForPlayback(suspendedPage, 1);
  assert.ok(startMs + 1000 * (await getTime(suspendedPage)) < Date.now() + 2000);
  blockedUrls = /^$/;
  await joinButton.waitFor({ state: "hidden" });
  await waitForCommonPosition(suspendedPage);
});

test("a film's page that stays open follows a cancellation", async () => {
  await cluster.runCommand("publish", titleId, "--cancel-showing");
  await skipMinute();
  await filmPage.getByText("the premiere was canceled").waitFor();
  await filmPage.locator("#showing").waitFor({ state: "hidden" });
});
