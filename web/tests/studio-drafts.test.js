// A film's listing in two Studio pages of one browser, and beside the command line.

import assert from "node:assert/strict";
import { after, before, beforeEach, test } from "node:test";

import { openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import {
  clickButton,
  fillFields,
  getStudioUrl,
  openOwnerStudio,
  openTab,
  unlockStudio,
} from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const YEAR = new Date().getFullYear() + 1;

let cluster, first, second, titleId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  titleId = (await cluster.runCommand("upload", path)).title_id;
  first = await openOwnerStudio(cluster, "owner");
  await first.getByRole("link", { name: /Test film/ }).click();
  second = await openPage(first.context(), `${getStudioUrl(cluster)}#films/${titleId}`);
  await unlockStudio(second);
});

after(() => cluster?.stop());

beforeEach(async () => {
  await cluster.runCommand(
    "publish",
    titleId,
    "--offer=film=3",
    "--currency=EUR",
    "--description=First.",
  );
  await writeDraftRecord({ values: {} });
  await reopenListing(first);
});

async function reopenListing(page) {
  await openTab(page, "Overview");
  await openTab(page, "Storefront");
}

async function writeDraftRecord(record) {
  await first.getByRole("link", { name: "Your key" }).click();
  const publicKey = await first.getByText("Your public key").locator("code").innerText();
  await first.evaluate(
    ([key, record]) =>
      new Promise((resolve) => {
        indexedDB.open("keyval-store").onsuccess = ({ target: { result: database } }) => {
          const transaction = database.transaction("keyval", "readwrite");
          transaction.objectStore("keyval").put(record, key);
          transaction.oncomplete = resolve;
        };
      }),
    [`v1/${publicKey}/draft/${titleId}`, record],
  );
  await first.goBack();
}

function fetchListing() {
  return fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront));
}

async function assertListing(expectedPrice, expectedDescription) {
  const { offers, description } = await (await fetchListing()).json();
  assert.deepEqual([offers[0].price, description], [expectedPrice, expectedDescription]);
}

async function publishChanges(page, expectedMessage = "Published. Viewers can rent it now.") {
  await clickButton(page, "Publish changes");
  await page.getByRole("status").getByText(expectedMessage).waitFor();
}

function waitForValue(page, label, expected) {
  const field = page.getByRole("textbox", { name: label });
  return waitUntil(`${label} is ${expected}`, async () => (await field.inputValue()) === expected);
}

test("a second page does not publish a price that the first has corrected", async () => {
  await fillFields(first, { "Whole film": "45" });
  await reopenListing(second);
  await fillFields(first, { "Whole film": "4.50" });
  await publishChanges(first);
  await second.getByLabel("Description").fill("Second.");
  await publishChanges(second, "Nothing was published");
  await assertListing("4.50 EUR", "First.");
  await publishChanges(second);
  await assertListing("4.50 EUR", "Second.");
});

test("a second page does not publish a discarded price", async () => {
  await fillFields(first, { "Whole film": "0" });
  await reopenListing(second);
  await clickButton(second, "Discard draft");
  await waitForValue(first, "Whole film", "3.00");
  await first.getByLabel("Description").fill("Second.");
  await publishChanges(first);
  await assertListing("3.00 EUR", "Second.");
});

test("a stale page does not list an unpublished film again", async () => {
  await cluster.runCommand("unpublish", titleId);
  await first.getByText("This listing has changed since you opened it.").waitFor();
  await publishChanges(first, "Nothing was published");
  const { titles } = await (await fetch(new URL("api/titles", cluster.urls.storefront))).json();
  assert.deepEqual(titles, []);
});

test("two pages keep each other's draft", async () => {
  await reopenListing(second);
  await first.getByLabel("Description").fill("From the first page.");
  await fillFields(second, { "Whole film": "7" });
  await reopenListing(first);
  await waitForValue(first, "Description", "From the first page.");
  await waitForValue(first, "Whole film", "7");
});

test("a drafted price does not replace a later publication unless it is chosen", async () => {
  await fillFields(first, { "Whole film": "45" });
  await first.getByLabel("Description").fill("Second.");
  await cluster.runCommand("publish", titleId, "--offer=film=4.50");
  await reopenListing(first);
  await waitForValue(first, "Whole film", "4.50");
  await first.getByText("Whole film: the form shows what was published after").waitFor();
  await clickButton(first, "Use my value");
  await waitForValue(first, "Whole film", "45");
  await publishChanges(first);
  await assertListing("45.00 EUR", "Second.");
});

test("a price may have a decimal comma, but no separator of thousands", async () => {
  const typePrice = async (text) => {
    await fillFields(first, { "Whole film": "" });
    await first.getByLabel("Whole film").pressSequentially(text);
  };
  await typePrice("4,50");
  await publishChanges(first);
  await assertListing("4.50 EUR", "First.");
  await typePrice("1,000");
  await clickButton(first, "Publish changes");
  await first.getByRole("alert").getByText("Whole film: Enter a number").waitFor();
});

test("a draft of release 0.3.0 opens", async () => {
  await writeDraftRecord({ values: { film: "8", description: "Earlier." } });
  await reopenListing(first);
  await publishChanges(first);
  await assertListing("8.00 EUR", "Earlier.");
});

test("concurrent publications on the command line all take effect", async () => {
  const options = ["--offer=film=6", "--description=Second.", "--credits=Crew", "--name=Name"];
  await Promise.all(options.map((option) => cluster.runCommand("publish", titleId, option)));
  await assertListing("6.00 EUR", "Second.");
});

test("a point that may separate thousands is refused, unless the currency has three decimals", async () => {
  await fillFields(first, { "Whole film": "2.000" });
  await first.getByLabel("Currency").selectOption("CLP");
  await clickButton(first, "Publish changes");
  await first.getByRole("alert").getByText("Whole film: Enter a number").waitFor();
  await assertListing("3.00 EUR", "First.");
  await first.getByLabel("Currency").selectOption("KWD");
  await publishChanges(first);
  await assertListing("2.000 KWD", "First.");
});

test("a drafted currency does not apply to a price that was published later", async () => {
  await cluster.runCommand("publish", titleId, "--offer=film=800", "--currency=JPY");
  await reopenListing(first);
  await fillFields(first, { "Whole film": "5" });
  await first.getByLabel("Currency").selectOption("EUR");
  await first.getByLabel("Description").fill("Second.");
  await cluster.runCommand("publish", titleId, "--offer=film=900");
  await publishChanges(first, "Nothing was published");
  await publishChanges(first);
  await assertListing("900 JPY", "Second.");
});

test("a chapter's drafted price survives a rename, and is listed after a recut", async () => {
  await fillFields(first, { "2. Two": "2.50" });
  await openTab(first, "Edit");
  await fillFields(first, { "Chapter 1": "Dawn" });
  await clickButton(first, "Save changes");
  await first.getByText("Changes saved.").waitFor();
  await openTab(first, "Storefront");
  assert.equal(await first.getByLabel("2. Two").inputValue(), "2.50");

  await fillFields(first, { "1. Dawn": "1", "3. Three": "3.50" });
  const recut = await generateFilm(cluster.directory, { chapterTitles: ["Trailer", "Feature"] });
  await cluster.runCommand("upload", recut, "--revision-of", titleId);
  await reopenListing(first);
  await first.getByText("chapter 3, which the film no longer has").waitFor();
  await clickButton(first.locator(".notice", { hasText: "“2.50”" }), "Use my value");
  await waitForValue(first, "2. Feature", "2.50");
  await first.getByText("1. Trailer: the chapters have changed since you entered “1”").waitFor();
});

test("a new subtitle track is free, unless its price is cleared", async () => {
  for (const language of ["fr", "de"]) {
    const options = await generateSubtitles(cluster.directory, language, "Text");
    await cluster.runCommand("edit", titleId, ...options);
  }
  await first.reload();
  await unlockStudio(first);
  await reopenListing(first);
  await waitForValue(first, "French subtitles", "0");
  await first.getByLabel("German subtitles").fill("");
  await first.getByLabel("Also put my latest edits").check();
  await publishChanges(first);
  const { offers } = await (await fetchListing()).json();
  assert.deepEqual(
    offers.slice(1).map(({ label, price }) => [label, price]),
    [["French subtitles", null]],
  );
});

test("choosing a time zone does not move a published window", async () => {
  await first.getByLabel("Time zone").selectOption("Asia/Tokyo");
  await fillFields(first, { "On sale until": `${YEAR}-12-01T20:00` });
  await publishChanges(first, "Published.");
  assert.equal(await first.getByLabel("Time zone").inputValue(), "Asia/Tokyo");
  await first.getByLabel("Time zone").selectOption("Europe/Paris");
  assert.equal(await first.getByLabel("On sale until").inputValue(), `${YEAR}-12-01T12:00`);
  await publishChanges(first, "Published.");
  const { offers } = await (await fetchListing()).json();
  assert.equal(offers[0].closes_at, Date.parse(`${YEAR}-12-01T11:00Z`) / 1000);
});

test("a drafted time keeps its zone when a premiere is published in another", async () => {
  const devTools = await first.context().newCDPSession(first);
  await devTools.send("Emulation.setTimezoneOverride", { timezoneId: "Europe/Paris" });
  await reopenListing(first);
  await fillFields(first, { "On sale until": `${YEAR}-12-24T20:00` });
  const premiere = [`--showing=${YEAR}-07-01 20:00`, "--time-zone=Asia/Tokyo"];
  await cluster.runCommand("publish", titleId, ...premiere);
  await reopenListing(first);
  await publishChanges(first, "Published.");
  const { offers, showing } = await (await fetchListing()).json();
  assert.deepEqual(
    [offers[0].closes_at * 1000, showing.starts_at * 1000, showing.time_zone],
    [Date.parse(`${YEAR}-12-24T19:00Z`), Date.parse(`${YEAR}-07-01T11:00Z`), "Asia/Tokyo"],
  );
});

test("a drafted zone does not replace that of a later premiere unless it is chosen", async () => {
  const fetchZone = async () => (await (await fetchListing()).json()).showing.time_zone;
  const publishConflict = async (timeZone) => {
    await first.getByLabel("Time zone").selectOption("Europe/Paris");
    const premiere = [`--showing=${YEAR}-07-01 20:00`, `--time-zone=${timeZone}`];
    await cluster.runCommand("publish", titleId, ...premiere);
    await reopenListing(first);
  };
  await publishConflict("America/Denver");
  await first.getByLabel("Premiere", { exact: true }).fill(`${YEAR}-07-02T14:00`);
  await publishChanges(first, "Published.");
  assert.equal(await fetchZone(), "America/Denver");

  await publishConflict("America/Chicago");
  await publishChanges(first, "Published.");
  assert.equal(await fetchZone(), "America/Chicago");

  await publishConflict("Asia/Tokyo");
  await first.getByText("the premiere stays announced in Asia/Tokyo").waitFor();
  await clickButton(first, "Use my value");
  await publishChanges(first, "Published.");
  assert.equal(await fetchZone(), "Europe/Paris");
});
