// Operates the player page.

import { getReceivedBytes, openPage } from "./browser.js";
import { waitUntil } from "./wait.js";

export async function startWatching(context, url) {
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  return page;
}

export function getTime(page) {
  return page.evaluate(() => document.querySelector("video").currentTime);
}

/** Waits until the browser has presented frames that span `durationS` of the film. */
export async function waitForPlayback(page, durationS = 0.5) {
  await page.evaluate(() => {
    const video = document.querySelector("video");
    const times = (window.frameTimes = []);
    const recordFrame = (_, { mediaTime }) => {
      times.push(mediaTime);
      if (window.frameTimes === times) {
        video.requestVideoFrameCallback(recordFrame);
      }
    };
    video.requestVideoFrameCallback(recordFrame);
  });
  const getSpan = () => window.frameTimes.at(-1) - window.frameTimes[0];
  await waitUntil(
    `${durationS} s have played`,
    async () => (await page.evaluate(getSpan)) >= durationS,
  );
}

/**
 * Seeks until data channels carry more of the bytes that follow a seek than routers do. Requires
 * `instrumentWorkers(context, countReceivedBytes)` and a film of 120 s.
 */
export function waitForDirectPlayback(page) {
  return waitUntil("data channels carry the playback", async () => {
    const before = await getReceivedBytes(page);
    await seekTo(page, (await getTime(page)) < 60 ? 80 : 20);
    await waitForPlayback(page, 2);
    const after = await getReceivedBytes(page);
    const relayedBytes = after.WebSocket - before.WebSocket;
    return after.RTCDataChannel - before.RTCDataChannel > Math.max(relayedBytes, 200_000);
  });
}

/** Clicks the chapter bar at `ratio` of the film's duration. */
export async function clickPosition(page, ratio) {
  const slider = page.getByRole("slider", { name: "Position" });
  const { width, height } = await slider.boundingBox();
  await slider.click({ position: { x: width * ratio, y: height / 2 } });
}

/**
 * Seeks and waits for the first frame. Returns the player's measures of that seek in milliseconds;
 * `verifiedMs` and `report` are absent if the target was buffered. Throws if the player fails.
 */
export function seekTo(page, timeS) {
  return page.evaluate(
    (timeS) =>
      new Promise((resolve, reject) => {
        const result = {};
        const overlay = document.querySelector("#overlay");
        const poller = setInterval(() => {
          if (overlay.dataset.kind === "error") {
            finish(() => reject(new Error(`seek to ${timeS} s: ${overlay.textContent.trim()}`)));
          }
        }, 200);
        const finish = (settle) => {
          clearInterval(poller);
          observer.disconnect();
          settle();
        };
        const observer = new PerformanceObserver((entries) => {
          for (const { name, duration, detail } of entries.getEntries()) {
            if (name === "seek-to-verified-segment") {
              Object.assign(result, { verifiedMs: duration, report: detail });
            } else if (name === "seek-to-first-frame" && detail.targetS === timeS) {
              finish(() => resolve({ ...result, firstFrameMs: duration }));
            }
          }
        });
        observer.observe({ type: "measure" });
        const slider = document.querySelector("#position");
        slider.valueAsNumber = timeS;
        slider.dispatchEvent(new Event("input"));
      }),
    timeS,
  );
}

/** Runs in the page. It seeks, and returns the time and the hash of the next frame presented. */
export async function captureSeek(timeS) {
  const [video, slider] = document.querySelectorAll("video, #position");
  // Seeks in quick succession would be a burst.
  await new Promise((resolve) => setTimeout(resolve, 200));
  slider.valueAsNumber = timeS;
  slider.dispatchEvent(new Event("input"));
  const { mediaTime } = await new Promise((resolve) =>
    video.requestVideoFrameCallback((_, frame) => resolve(frame)),
  );
  const canvas = new OffscreenCanvas(640, 360).getContext("2d");
  canvas.drawImage(video, 0, 0);
  const hash = canvas
    .getImageData(0, 0, 640, 360)
    .data.reduce((hash, byte) => (hash * 31 + byte) | 0, 0);
  return { mediaTime, hash };
}

/** Selects `option` in a row of the settings menu, which stays open. */
export async function selectSetting(page, name, option) {
  const button = page.getByRole("button", { name: "Settings" });
  if ((await button.getAttribute("aria-expanded")) === "false") {
    await button.click();
  }
  await page.getByRole("combobox", { name }).selectOption(option);
}
