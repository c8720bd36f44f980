// Browsers with a user's default settings, through Puppeteer. Playwright makes every page visible,
// disables timer throttling and storage partitioning, and cannot start Debian's Firefox.

import { join } from "node:path";

import puppeteer from "puppeteer-core";

import { CHROMIUM } from "./browser.js";
import { forwardPort, getNamespaceLaunchOptions } from "./network.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

const FIREFOX = process.env.FIREFOX_BINARY ?? "/usr/bin/firefox-esr";

/** `preferences` apply to Firefox. */
export async function launchDefaultBrowser(
  fixture,
  name,
  product = "chromium",
  namespace,
  preferences,
) {
  const userDataDir = join(fixture.directory, `profile-${name}`);
  const flags = ["--headless", "--no-sandbox", "--no-first-run", `--user-data-dir=${userDataDir}`];
  const program = product === "firefox" ? FIREFOX : CHROMIUM;
  const browser = await puppeteer.launch({
    timeout: TIMEOUT_MS,
    debuggingPort: namespace && (await forwardPort(fixture, namespace)),
    ...(namespace ? getNamespaceLaunchOptions(program, namespace) : { executablePath: program }),
    ...(product === "firefox"
      ? { browser: "firefox", userDataDir, extraPrefsFirefox: preferences }
      : { ignoreDefaultArgs: true, args: flags }),
  });
  fixture.addCleanup(() => browser.connected && browser.close());
  return browser;
}

/** Collects uncaught errors in `page.errors`. */
export async function openDefaultPage(browser, url, initializationScript = () => {}) {
  const page = Object.assign(await browser.newPage(), { errors: [] });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => page.errors.push(error.stack));
  await page.evaluateOnNewDocument(initializationScript);
  await page.goto(url);
  return page;
}

export function getText(frame, id) {
  return frame.evaluate((id) => document.getElementById(id).textContent, id);
}

/**
 * Waits until embed.js has resized `frame` to its consent form. The resize resets the frame's scroll
 * position, and a Puppeteer locator scrolls only once, so an earlier click misses or times out.
 */
export function waitForFrameResize(frame) {
  return waitUntil("the frame has the height of its consent form", () =>
    frame.evaluate(
      () =>
        document.getElementById("start")?.checkVisibility() &&
        Math.abs(innerHeight - document.body.offsetHeight) <= 1,
    ),
  );
}

/** Consents in `frame`, which shows the volunteer page, and returns the tab's ID. */
export async function giveConsent(frame) {
  const isEmbedded = Boolean(frame.parentFrame?.());
  if (isEmbedded) {
    await waitForFrameResize(frame);
  }
  // A locator scrolls only once, which has no effect while the page still hides the button.
  await frame.waitForSelector("#start", { visible: true });
  await frame.locator("#start").click();
  if (isEmbedded) {
    const popup = await waitUntil("the consent window is open", async () =>
      (await frame.page().browser().pages()).find((page) => page.url().includes("consent")),
    );
    await popup.waitForSelector("#start", { visible: true });
    // The frame closes the window, so the click must follow the reply.
    await popup.$eval("#start", (button) => void setTimeout(() => button.click()));
  }
  await waitUntil(
    "the tab volunteers",
    async () => (await getText(frame, "state")) === "Volunteering",
  );
  return getText(frame, "tab-id");
}

export async function hidePage(page) {
  await (await page.browser().newPage()).bringToFront();
  await waitUntil("the page is hidden", () => page.evaluate(() => document.hidden));
}
