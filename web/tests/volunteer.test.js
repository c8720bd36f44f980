// The volunteer page beside two native tabs, so that it must hold every pack.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { giveConsent, launchDefaultBrowser, openDefaultPage } from "./support/default-browser.js";
import { stopProcess } from "./support/fixture.js";
import {
  damageRecord,
  getFigure,
  listRecordNames,
  startVolunteer,
  waitForState,
} from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

let cluster, context, page, title, packs;

async function uploadRandomFile(length) {
  const path = join(cluster.directory, "file.bin");
  await writeFile(path, randomBytes(length));
  return cluster.runCommand("upload", "--raw", path);
}

function waitUntilCounted() {
  return cluster.waitForHolder(title.title_id, page.tabId);
}

function waitForFigure(id, expected) {
  return waitUntil(`#${id} is ${expected}`, async () => (await getFigure(page, id)) === expected);
}

async function setLimit(label, value) {
  await page.getByLabel(label).fill(value);
  await page.getByLabel(label).blur();
}

before(async () => {
  cluster = await Cluster.start({ tabCount: 2 });
  context = await launchProfile(cluster, "volunteer");
});

afterEach(() => assert.deepEqual(context.pageErrors, []));
after(() => cluster?.stop());

test("states its cost, and neither connects nor stores before consent", async () => {
  const preview = await openPage(context, cluster.urls.volunteer);
  await preview.getByRole("button", { name: "Start volunteering" }).waitFor();
  assert.match(await preview.locator("#consent").innerText(), /Disk.*8 GB an hour.*IP address/s);
  assert.equal(preview.workers().length, 0);
  const listStorage = async () => [
    ...Object.keys(localStorage),
    ...(await Array.fromAsync((await navigator.storage.getDirectory()).keys())),
  ];
  assert.deepEqual(await preview.evaluate(listStorage), []);
  await preview.close();
});

test("a reload keeps the counters, and the packs count without being copied again", async () => {
  page = await startVolunteer(context, cluster.urls.volunteer);
  title = await uploadRandomFile(3_000_000);
  packs = await waitUntilCounted();
  await waitForFigure("copied-count", packs.length);
  const receivedText = await page.locator("#received-bytes").textContent();
  await page.goto("about:blank");
  await cluster.waitForTabCount(2);
  await page.goto(cluster.urls.volunteer);
  await waitForState(page, "Volunteering");
  await waitUntilCounted();
  assert.equal(await getFigure(page, "pack-count"), packs.length);
  assert.equal(await getFigure(page, "copied-count"), packs.length);
  assert.equal(await page.locator("#received-bytes").textContent(), receivedText);
  assert.equal(await page.locator("#quota-bytes").textContent(), "5.0 GB");
});

test("a damaged record is found after a reload and is copied again", async () => {
  await damageRecord(page, packs[0].id, "invert");
  await page.reload();
  await waitForFigure("copied-count", packs.length + 1);
  await waitUntilCounted();
});

test("two tabs of one profile are one holder, and the second takes over", async () => {
  const second = await openPage(context, cluster.urls.volunteer);
  await waitForState(second, "Standing by");
  assert.equal((await cluster.runCommand("status")).tab_count, 3);
  await page.close();
  await waitForState(second, "Volunteering");
  assert.equal(await second.locator("#tab-id").textContent(), page.tabId);
  page = Object.assign(second, { tabId: page.tabId });
  await waitUntilCounted();
});

test("a paused tab stops counting, and counts again when it resumes", async () => {
  await page.getByRole("button", { name: "Pause" }).press("Enter");
  await waitForState(page, "Paused");
  const second = await openPage(context, cluster.urls.volunteer);
  await waitForState(second, "Paused");
  await second.close();
  await cluster.waitForTabCount(2);
  await page.getByRole("button", { name: "Resume" }).press("Enter");
  await waitUntilCounted();
});

test("the daily traffic limit holds beside an invalid field and after a reload", async () => {
  await setLimit("Upload (Mbit/s)", "0");
  await setLimit("Traffic a day (GB)", "0.001");
  await page.getByText("Upload (Mbit/s) stays unlimited.").waitFor();
  await waitForState(page, "Daily limit reached");
  await page.reload();
  await waitForState(page, "Daily limit reached");
  await setLimit("Traffic a day (GB)", "");
  await waitUntilCounted();
});

test("the send rate shows a transfer, within the upload limit, and then returns to zero", async () => {
  await setLimit("Upload (Mbit/s)", "4");
  const rates = [];
  const waitForRate = (name, isExpected) =>
    waitUntil(`the tab is ${name}`, async () => {
      rates.push(parseFloat(await page.locator("#send-rate").textContent()));
      return isExpected(rates.at(-1));
    });
  // A sample lasts 2 s, and may include the uplink measurement that preceded the limit.
  let idleStartMs = Date.now();
  await waitForRate("idle for two samples", (rate) => {
    idleStartMs = rate === 0 ? idleStartMs : Date.now();
    return Date.now() - idleStartMs > 5000;
  });
  rates.length = 0;
  cluster.tabs.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await Promise.all([
    cluster.runCommand("download", title.link, "--output", join(cluster.directory, "copy.bin")),
    waitForRate("sending", (rate) => rate >= 0.5).then(() =>
      waitForRate("idle", (rate) => rate === 0),
    ),
  ]).finally(() => cluster.tabs.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  // A sample may include the limiter's burst.
  assert.ok(Math.max(...rates) <= 6, `${rates} Mbit/s`);
  // The file's 3 MB are a tenth of a minute at 4 Mbit/s.
  await page.getByText(/It has delivered 0\.[1-9] minutes/).waitFor();
  await cluster.waitForReplication(title.title_id);
  await setLimit("Upload (Mbit/s)", "");
});

test("at the browser's storage quota, the tab keeps its packs and waits for room", async () => {
  await waitForState(page, "Volunteering");
  const names = await listRecordNames(page);
  const { usage } = await page.evaluate(() => navigator.storage.estimate());
  const session = await context.newCDPSession(page);
  const origin = new URL(page.url()).origin;
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage + 500_000 });
  const upload = uploadRandomFile(2_000_000);
  await page.locator("#quota-bytes").getByText(/ MB$/).waitFor();
  const spare = cluster.startNativeTab("spare");
  await upload;
  assert.deepEqual((await listRecordNames(page)).sort(), names.sort());
  await waitUntilCounted();
  await waitForState(page, "Volunteering");
  assert.ok(await page.locator("#storage-full").isVisible());
  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await stopProcess(spare);
  await cluster.waitForHolder((await upload).title_id, page.tabId);
  await page.locator("#storage-full").waitFor({ state: "hidden" });
});

test("a tab whose storage is evicted continues with a new store", async () => {
  const session = await context.newCDPSession(page);
  const origin = new URL(page.url()).origin;
  await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "file_systems" });
  page.tabId = await waitUntil("the tab has a new identity", async () => {
    const tabId = await page.locator("#tab-id").textContent();
    return tabId !== page.tabId && tabId;
  });
  await waitUntilCounted();
  await cluster.waitForTabCount(3);
});

test("a lower disk limit moves the packs to other tabs", async () => {
  await uploadRandomFile(12_000_000);
  await setLimit("Disk (GB)", "0.01");
  await page.locator("#over-limit").waitFor();
  cluster.startNativeTab("empty");
  await waitUntil("the store is within its limit", () =>
    page.evaluate(async () => (await navigator.storage.estimate()).usage < 10_100_000),
  );
  assert.equal((await cluster.runCommand("status")).under_replicated_pack_count, 0);
});

test("erasing deletes the store and withdraws the consent", async () => {
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page.getByRole("button", { name: "Erase", exact: true }).click();
  await page.getByText("Everything that this page stored is erased.").waitFor();
  const listDirectories = async () =>
    Array.fromAsync((await navigator.storage.getDirectory()).keys());
  assert.deepEqual(await page.evaluate(listDirectories), []);
  assert.equal(await page.evaluate(() => localStorage.length), 0);
  await cluster.waitForTabCount(3);
  await page.reload();
  await page.getByRole("button", { name: "Start volunteering" }).waitFor();
});

test("one script tag embeds the page on another site", async (t) => {
  const scriptUrl = new URL("embed.js", cluster.urls.volunteer);
  const server = createServer((_, response) =>
    response.end(`<!doctype html><h1>Fan site</h1><script src="${scriptUrl}" async></script>`),
  ).listen(0, "127.0.0.2");
  t.after(() => server.close());
  await once(server, "listening");
  const browser = await launchDefaultBrowser(cluster, "embedding");
  const site = await openDefaultPage(browser, `http://127.0.0.2:${server.address().port}/`);
  await giveConsent(await site.waitForFrame(cluster.urls.volunteer));
  await cluster.waitForTabCount(4);
  assert.deepEqual(site.errors, []);
});
