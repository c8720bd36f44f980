// One viewer of a premiere, in the player page.

import { setTimeout as sleep } from "node:timers/promises";

import { getText, openDefaultPage } from "../../tests/support/default-browser.js";
import { PLAYER_URL } from "../../tests/support/network.js";

/** A connected viewer has watched at most this part of the title, far from the premiere's scene. */
const MAX_EARLIER_POSITION_RATIO = 0.25;

const SEEK_TIMEOUT_MS = 20_000;

/** An initialization script that keeps the latest measure of each name, and starts `?t=` links. */
function instrumentPlayer() {
  window.measures = {};
  new PerformanceObserver((entries) => {
    for (const { name, startTime, duration, detail } of entries.getEntries()) {
      window.measures[name] = { endMs: performance.timeOrigin + startTime + duration, detail };
      window.measures[name].durationMs = duration;
    }
  }).observe({ type: "measure" });
  new MutationObserver((_, observer) => {
    const button = document.querySelector("[data-kind=start] #overlay-action:not([hidden])");
    if (button !== null && location.search !== "") {
      observer.disconnect();
      document.querySelector("video").muted = true;
      button.click();
    }
  }).observe(document, { subtree: true, attributes: true });
}

/** Runs in the page. */
function requestSeek(timeS, isPlayed) {
  window.measures = {};
  const slider = document.querySelector("#position");
  slider.valueAsNumber = timeS;
  slider.dispatchEvent(new Event("input"));
  if (isPlayed) {
    document.querySelector("#play").click();
  }
}

function waitForFirstFrame(page) {
  const isShown = () =>
    window.measures["seek-to-verified-segment"] && window.measures["seek-to-first-frame"];
  return page.waitForFunction(isShown, { polling: 100, timeout: SEEK_TIMEOUT_MS });
}

/** Returns the page. That of a new viewer is blank, and has loaded nothing of the player. */
export async function prepareViewer(browser, fragment, { isSharing, load, catalog }) {
  const page = await openDefaultPage(browser, `${PLAYER_URL}style.css`, instrumentPlayer);
  const mode = isSharing ? "sharing" : "direct";
  await page.evaluate((mode) => localStorage.setItem("blindcast.player.connection.v1", mode), mode);
  if (!load.cold_start) {
    // The player contacts peers only after its first seek.
    await page.goto(`${PLAYER_URL}#${fragment}`);
    await page.waitForSelector("#overlay-action:not([hidden])");
    const timeS = Math.random() * MAX_EARLIER_POSITION_RATIO * catalog.title_duration_s;
    await page.evaluate(requestSeek, Math.floor(timeS), false);
    await waitForFirstFrame(page);
  }
  return page;
}

/** Seeks at the Unix time `scheduledMs`, plays on, and returns the viewer's figures. */
export async function runViewer(page, fragment, scheduledMs, { load, catalog }) {
  const segment = Math.floor(
    (load.position_ratio * catalog.title_duration_s) / catalog.segment_duration_s,
  );
  const positionS = segment * catalog.segment_duration_s;
  await sleep(scheduledMs - Date.now());
  await (load.cold_start
    ? page.goto(`${PLAYER_URL}?t=${positionS}#${fragment}`)
    : page.evaluate(requestSeek, positionS, true));
  await waitForFirstFrame(page);
  const { "seek-to-verified-segment": seek, "seek-to-first-frame": frame } = await page.evaluate(
    () => window.measures,
  );
  await sleep(frame.endMs + 1000 * load.play_s - Date.now());
  const { timeS, nowMs } = await page.evaluate(() => ({
    timeS: document.querySelector("video").currentTime,
    nowMs: Date.now(),
  }));
  const playedS = timeS - positionS;
  return {
    latency_ms: seek.endMs - scheduledMs,
    first_frame_ms: frame.endMs - scheduledMs,
    // For a new viewer, the rest of the latency is the page's start and the opening of the title.
    read_ms: seek.durationMs,
    report: seek.detail,
    played_s: playedS,
    stalled_s: Math.max(0, (nowMs - frame.endMs) / 1000 - playedS),
    received: await getText(page, "received-bytes"),
    shared: await getText(page, "shared-bytes"),
    page_errors: page.errors,
  };
}
