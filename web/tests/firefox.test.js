// Firefox as volunteer and viewer, with Chromium and native peers.

import assert from "node:assert/strict";
import { test } from "node:test";

import { recordConnections } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import {
  getText,
  giveConsent,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { generateFilm } from "./support/film.js";
import { stopProcess } from "./support/fixture.js";
import { seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

async function hasChannelCarriedData() {
  const connections = window.connections.filter(
    ({ connectionState }) => connectionState === "connected",
  );
  const reports = await Promise.all(connections.map((connection) => connection.getStats()));
  return reports.some((report) =>
    [...report.values()].some(({ bytesReceived }) => bytesReceived > 65_536),
  );
}

async function watchFilm(t, cluster, link, product) {
  const browser = await launchDefaultBrowser(cluster, `viewer-${product}`, product);
  const page = await openDefaultPage(browser, cluster.getPlayerUrl(link), recordConnections);
  await page.locator("#overlay-action:not([hidden])").click();
  await waitForPlayback(page);
  await waitUntil("a data channel is open", async () => (await getText(page, "channel-count")) > 0);
  const seek = await seekTo(page, 91);
  t.diagnostic(`${await browser.version()}: ${JSON.stringify(seek)}`);
  await waitForPlayback(page, 3);
  // Routers relay the seek, and data channels carry the playback after it.
  await waitUntil("a channel has carried a segment", () => page.evaluate(hasChannelCarriedData));
  assert.deepEqual(page.errors, []);
  await browser.close();
}

test("Firefox stores a film and serves it to Firefox and Chromium", async (t) => {
  const cluster = await Cluster.start();
  t.after(() => cluster.stop());
  const nativeTabs = ["a", "b"].map((name) => cluster.startNativeTab(name));
  const browser = await launchDefaultBrowser(cluster, "volunteer", "firefox");
  const page = await openDefaultPage(browser, cluster.urls.volunteer);
  const tabId = await giveConsent(page);
  const film = await cluster.runCommand("upload", await generateFilm(cluster.directory));
  await page.reload();
  await Promise.all(nativeTabs.map((child) => stopProcess(child)));
  await cluster.waitForTabCount(1);
  await cluster.waitForHolder(film.title_id, tabId);
  await watchFilm(t, cluster, film.link, "firefox");
  await watchFilm(t, cluster, film.link, "chromium");
  assert.deepEqual(page.errors, []);
});
