// What the member has entered in one of Studio's forms, when another form is saved.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { clickButton, fillFields, openOwnerStudio, openTab } from "./support/studio.js";

let cluster, page, upload, subtitlePath;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  upload = await cluster.runCommand("upload", path);
  subtitlePath = join(cluster.directory, "cues.srt");
  await writeFile(subtitlePath, "1\n00:00:00,000 --> 00:00:01,000\nText\n");
  page = await openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Test film/ }).click();
});

after(() => cluster?.stop());

async function chooseSubtitles(language) {
  await fillFields(page, { Language: language });
  await page.getByLabel("File", { exact: true }).setInputFiles(subtitlePath);
}

test("adding a track and saving names keep each other's input", async () => {
  await openTab(page, "Edit");
  await fillFields(page, { "Chapter 2": "The storm" });
  await page.getByLabel("Remove Audio: Portuguese").check();
  await chooseSubtitles("fr");
  await clickButton(page, "Add track");
  await page.getByText("1 of 1 cues").waitFor();
  assert.equal(await page.getByLabel("Chapter 2").inputValue(), "The storm");
  await page.getByText("Your other changes are not saved yet").waitFor();
  assert.equal(await page.getByLabel("Language", { exact: true }).inputValue(), "");

  await chooseSubtitles("de");
  await clickButton(page, "Save changes");
  await page.getByText("Changes saved.").waitFor();
  await clickButton(page, "Add track");
  await page.getByText("1 of 1 cues").waitFor();
  const [{ chapters, tracks }] = (await cluster.runCommand("list")).titles;
  assert.deepEqual(chapters, ["One", "The storm", "Three"]);
  assert.deepEqual(tracks.toSorted(), ["audio", "subtitle:de", "subtitle:fr", "video"]);
});

test("a language's name is not a language tag", async () => {
  await chooseSubtitles("English");
  await clickButton(page, "Add track");
  await page.getByText("English is not a language tag").waitFor();
});

test("revoking a link keeps the label of a new screener", async () => {
  await openTab(page, "Screeners");
  await page.getByLabel("Who is it for?").fill("The jury");
  await page.getByLabel(/^Link/).fill(upload.link);
  await clickButton(page, "Revoke this link");
  await page.getByText("The link no longer plays.").waitFor();
  assert.equal(await page.getByLabel(/^Link/).inputValue(), "");
  assert.equal(await page.getByLabel("Who is it for?").inputValue(), "The jury");
  await clickButton(page, "Create screener");
  await page.getByRole("group", { name: "The jury" }).waitFor();
  assert.equal(await page.getByLabel("Who is it for?").inputValue(), "");
});

test("browsers revalidate Studio's files, so that an upgrade reaches them", async () => {
  const { headers } = await fetch(new URL("studio_bg.wasm", cluster.urls.studio), {
    method: "HEAD",
  });
  assert.equal(headers.get("cache-control"), "no-cache");
});
