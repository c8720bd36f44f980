// What an open Studio page says about a film whose sale changes, or that is deleted elsewhere.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { StripeMock } from "./support/stripe.js";
import { clickButton, fillFields, openOwnerStudio, openTab } from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const REQUEST_TIMEOUT_MS = 20_000;
const YEAR = new Date().getFullYear() + 1;

let cluster, page, titleId, link;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  ({ title_id: titleId, link } = await cluster.runCommand("upload", path));
  await publish("--offer=film=free", "--collections=Festival");
  page = await openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Test film/ }).click();
});

after(() => cluster?.stop());

function publish(...options) {
  return cluster.runCommand("publish", titleId, ...options);
}

test("a film is on sale only within its window", async () => {
  await openTab(page, "Storefront");
  await fillFields(page, {
    "On sale from": `${YEAR}-06-01T12:00`,
    "On sale until": "2020-01-01T12:00",
  });
  await clickButton(page, "Publish changes");
  await page.getByText("“On sale until” must be later than “On sale from”").waitFor();
  await fillFields(page, { "On sale until": "" });
  await clickButton(page, "Publish changes");
  await page.getByText(/^This film goes on sale on/).waitFor();
  await page.getByText("On sale later", { exact: true }).waitFor();

  await fillFields(page, { "On sale from": "", "On sale until": "2020-01-01T12:00" });
  await clickButton(page, "Publish changes");
  await page.getByText(/^Published. The sale of this film ended on/).waitFor();
  await page.getByText("Sale ended", { exact: true }).waitFor();
  await publish("--window=all=..");
});

test("a slow storefront is announced, and a period beyond its limit is refused", async () => {
  await page.route("**/api/owner", () => {});
  await page.getByRole("link", { name: "Rentals" }).click();
  await page.getByText("Waiting for the cooperative…").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goBack();
  await page.getByText("Waiting for the cooperative…").waitFor({ state: "detached" });
  await fillFields(page, { "Rental period in hours": "9999999" });
  await clickButton(page, "Publish changes");
  await page.getByText("Rental period in hours: Enter at most").waitFor();
});

test("a price that Stripe refuses is named, and vouchers need an offer for the film", async () => {
  await StripeMock.start(cluster);
  const { price_warning: warning } = await publish("--offer=film=none", "--offer=chapters=0.49");
  assert.match(warning, /Stripe may refuse prices below 0.50 EUR/);
  await openTab(page, "Overview");
  await openTab(page, "Storefront");
  await page.getByText(warning).waitFor();
  assert.equal(await page.getByRole("button", { name: "Create 10 vouchers" }).count(), 0);
  assert.equal((await publish("--offer=film=free", "--offer=chapters=none")).price_warning, null);
});

test("a due refund names its cause", async () => {
  const rentals = [{ scope: "film", source: "payment", created_at: 0, expires_at: 0 }];
  const refund = { order: "1", price: "4.00 EUR", reason: "unavailable" };
  await page.route("**/api/owner", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    await route.fulfill({ response, json: { ...json, rentals, due_refunds: [refund] } });
  });
  await openTab(page, "Rentals");
  await page.getByText("order 1, because the viewer could not get what they paid for.").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a pass follows its consents, and ends at midnight after a day that had none", async () => {
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("Emulation.setTimezoneOverride", { timezoneId: "America/Santiago" });
  await openTab(page, "Passes");
  const day = `${YEAR}-09-0${2 + ((7 - new Date(Date.UTC(YEAR, 8, 2)).getUTCDay()) % 7)}`;
  await fillFields(page, { "Price in EUR": "9", "First day": day, "Last day": day });
  await clickButton(page, "Propose");
  await page.getByText(/until .* 12:00\sAM/).waitFor();
  const [{ id }] = (await cluster.runCommand("pass", "list", titleId)).passes;
  await clickButton(page, "Withdraw");
  await clickButton(page.getByRole("dialog"), "Withdraw");
  await page.getByText("Not agreed").waitFor();
  await cluster.runCommand("pass", "agree", titleId, id);
  await page.getByText("Agreed", { exact: true }).waitFor();
});

test("the tickets of a premiere are counted, and a deletion mentions them", async () => {
  await openTab(page, "Storefront");
  await fillFields(page, { Premiere: `${YEAR}-08-01T20:00` });
  await publish(`--showing=${YEAR}-07-01 20:00`, "--time-zone=UTC");
  await clickButton(page, "Show the current listing");
  await page.getByText("Premiere: the form shows what was published").waitFor();
  await page.getByText("Tickets sold: 0").waitFor();
  const viewer = await page.context().newPage();
  await viewer.goto(`${cluster.urls.storefront}?title=${titleId}`);
  await viewer.getByRole("button", { name: "Get a ticket" }).click();
  await page.bringToFront();
  await page.getByText("Tickets sold: 1").waitFor();
  await openTab(page, "Overview");
  await clickButton(page, "Delete film");
  assert.match(await page.getByRole("dialog").innerText(), /premiere.*tickets \(1\)/);
  await page.keyboard.press("Escape");
});

test("the timeout of one request to the routers fails no other", async () => {
  await openTab(page, "Screeners");
  await page.getByLabel("Who is it for?").fill("  ");
  assert.equal(await page.locator("#screener-label:invalid").count(), 1);
  await page.getByLabel(/^Link/).fill(link);
  await page.getByText("Safe", { exact: true }).waitFor();
  const [[worker], [{ pid }]] = [page.workers(), cluster.routers];
  const waitForRequests = (count) =>
    waitUntil(`${count} are pending`, () =>
      worker.evaluate((n) => self.timeouts[n - 1] && n, count),
    );
  process.kill(pid, "SIGSTOP");
  try {
    await worker.evaluate((timeoutMs) => {
      const { setTimeout } = self;
      self.timeouts = [];
      self.setTimeout = (callback, delayMs) =>
        delayMs === timeoutMs ? self.timeouts.push(callback) : setTimeout(callback, delayMs);
    }, REQUEST_TIMEOUT_MS);
    await waitForRequests(1);
    await clickButton(page, "Revoke this link");
    await waitForRequests(2);
    await worker.evaluate(() => self.timeouts[0]());
    await page.getByText("Unknown", { exact: true }).waitFor();
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await page.getByText("The link no longer plays.").waitFor();
});

test("a film that is deleted elsewhere is shown as deleted", async () => {
  await openTab(page, "Overview");
  await cluster.runCommand("delete", titleId);
  await page.getByText("It is no longer in the cooperative's catalog.").waitFor();
});
