// Studio beside its own other transfers, and beside changes from another device.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import {
  clickButton,
  fillFields,
  finishTransfer,
  openOwnerStudio,
  openTab,
  unlockStudio,
} from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const FILES = { "master.bin": randomBytes(5000), "notes.bin": randomBytes(100) };

let cluster, page, titleId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  for (const [name, bytes] of Object.entries(FILES)) {
    await writeFile(join(cluster.directory, name), bytes);
    await cluster.runCommand("upload", "--raw", join(cluster.directory, name));
  }
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  titleId = (await cluster.runCommand("upload", path)).title_id;
  page = await openOwnerStudio(cluster, "owner");
});

after(() => cluster?.stop());

function publishOffers(offers, ...options) {
  return cluster.runCommand("publish", titleId, ...offers.map((o) => `--offer=${o}`), ...options);
}

async function fetchListing() {
  return (await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront))).json();
}

test("a download stays intact while the browser saves it and another download runs", async () => {
  await page.evaluate(() => {
    const { createObjectURL } = URL;
    window.savedFiles = [];
    URL.createObjectURL = (file) => (window.savedFiles.push(file), createObjectURL(file));
  });
  for (const name of Object.keys(FILES)) {
    await clickButton(page.locator(".list > div", { hasText: name }), "Download");
    assert.match(await finishTransfer(page), /Downloaded and verified/);
  }
  const readFiles = () =>
    Promise.all(
      window.savedFiles.map(async (file) => [...new Uint8Array(await file.arrayBuffer())]),
    );
  const expected = Object.values(FILES).map((bytes) => [...bytes]);
  assert.deepEqual(await page.evaluate(readFiles), expected);
});

test("a download has the whole revision that was saved after the list was shown", async () => {
  const { titles } = await cluster.runCommand("list");
  const { title_id: id } = titles.find(({ name }) => name === "notes.bin");
  const [path, bytes] = [join(cluster.directory, "notes.bin"), randomBytes(2_500_000)];
  await writeFile(path, bytes);
  await cluster.runCommand("upload", "--raw", path, "--revision-of", id);
  const download = page.waitForEvent("download");
  await clickButton(page.locator(".list > div", { hasText: "notes.bin" }), "Download");
  await finishTransfer(page);
  assert.ok(bytes.equals(await readFile(await (await download).path())));
});

test("publishing keeps what another device changed after the tab was opened", async () => {
  await publishOffers(["film=3", "chapter:1=free"]);
  await page.getByRole("link", { name: /Test film/ }).click();
  await openTab(page, "Storefront");
  await publishOffers(["film=5", "chapter:1=none", "chapter:2=1"], "--rental-period=72h");
  const expected = { ...(await fetchListing()), description: "Corrected." };
  await page.getByLabel("Description").fill(expected.description);
  await clickButton(page, "Publish changes");
  await page.getByText("Nothing was published").waitFor();
  assert.equal(await page.getByLabel("Whole film").inputValue(), "5.00");
  await clickButton(page, "Publish changes");
  await page.getByText("Published. Viewers can rent it now.").waitFor();
  const selectTerms = ({ description, rental_period_s, offers }) => [
    description,
    rental_period_s,
    offers.map(({ id, price }) => [id, price]),
  ];
  assert.deepEqual(selectTerms(await fetchListing()), selectTerms(expected));
});

test("a price is not published in a currency that the form did not show", async () => {
  await publishOffers(["film=800", "chapter:2=200"], "--currency=JPY");
  const expected = await fetchListing();
  await fillFields(page, { "Whole film": "6" });
  await clickButton(page, "Publish changes");
  await page.getByText("Nothing was published").waitFor();
  assert.equal(await page.getByLabel("Whole film").inputValue(), "800");
  assert.deepEqual(await fetchListing(), expected);
});

test("another currency asks for the chapters' prices of a film that has been edited", async () => {
  await cluster.runCommand("edit", titleId, "--name=Test film, edited");
  await page.reload();
  await unlockStudio(page);
  await page.getByText("Outside the storefront, it is named “Test film, edited”.").waitFor();
  await page.getByLabel("Currency").selectOption("USD");
  await clickButton(page, "Publish changes");
  await page.getByText("The price of chapter 2 is in JPY: enter each chapter's price").waitFor();
});

test("a chapter's price applies only to the cut that the form shows", async () => {
  const recut = await generateFilm(cluster.directory, {
    chapterTitles: ["Trailer", "Feature"],
    chapterDurationS: 4,
  });
  await cluster.runCommand("upload", recut, "--revision-of", titleId);
  await page.reload();
  await unlockStudio(page);
  await clickButton(page, "Discard draft");
  await page.getByText("This is your unpublished draft.").waitFor({ state: "hidden" });
  const expected = await fetchListing();
  await fillFields(page, { "1. Trailer": "0" });
  await clickButton(page, "Publish changes");
  await page.getByText("These chapters belong to your latest edits").waitFor();
  await page.getByLabel("Also put my latest edits").check();
  await clickButton(page, "Publish changes");
  await page.getByText("The chapters have changed: enter each chapter's price again").waitFor();
  assert.deepEqual(await fetchListing(), expected);
  await fillFields(page, { "2. Feature": "300" });
  await clickButton(page, "Publish changes");
  await page.getByText("Published. Viewers can rent it now.").waitFor();
  assert.equal((await fetchListing()).offers.find(({ price }) => !price).label, "1. Trailer");
});

test("removing the key removes the unencrypted files", async () => {
  const countFiles = async () =>
    (await Array.fromAsync((await navigator.storage.getDirectory()).keys())).length;
  await page.getByRole("link", { name: "Films", exact: true }).first().click();
  await clickButton(page.locator(".list > div", { hasText: "master.bin" }), "Download");
  await finishTransfer(page);
  assert.ok((await page.evaluate(countFiles)) > 0);
  await page.getByRole("link", { name: "Your key" }).click();
  await clickButton(page, "Remove from this browser");
  await clickButton(page.getByRole("dialog"), "Remove");
  await page.getByText("Open your Studio").waitFor();
  await waitUntil("no file remains", async () => (await page.evaluate(countFiles)) === 0);
});
