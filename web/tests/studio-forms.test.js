// What the member has entered in one of Studio's forms, when another form is saved or the view changes.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import {
  chooseFile,
  clickButton,
  fillFields,
  finishTransfer,
  openOwnerStudio,
  openTab,
  unlockStudio,
} from "./support/studio.js";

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

/** Clicks the button, whose edit then waits until the page calls `releaseEditLock`. */
async function startBlockedEdit(buttonName) {
  await page.evaluate(() => {
    navigator.locks.request("edit", () => new Promise((end) => (window.releaseEditLock = end)));
  });
  await clickButton(page, buttonName);
  await page.waitForFunction(() => window.releaseEditLock);
}

test("an edit that ends in another view reports in a card, and leaves that view alone", async () => {
  for (const [buttonName, fillForm, expected] of [
    ["Add track", () => chooseSubtitles("English"), /English is not a language tag/],
    ["Add track", () => chooseSubtitles("it"), /The track is added to “Test film”/],
    ["Save changes", () => fillFields(page, { "Chapter 1": "Dawn" }), /Test film[^]*Changes saved/],
  ]) {
    await openTab(page, "Edit");
    await fillForm();
    await startBlockedEdit(buttonName);
    await openTab(page, "Screeners");
    const label = await page.getByLabel("Who is it for?").elementHandle();
    await page.evaluate(() => window.releaseEditLock());
    assert.match(await finishTransfer(page), expected);
    assert.ok(await label.evaluate((element) => element.isConnected));
  }
});

test("a reload asks before it interrupts a track, which can then be resumed", async () => {
  await openTab(page, "Edit");
  await chooseSubtitles("es");
  await startBlockedEdit("Add track");
  await page.getByText("Waiting…").first().waitFor({ state: "attached" });
  const dialog = page.waitForEvent("dialog").then((prompt) => prompt.accept());
  await Promise.all([page.reload(), dialog]);
  await unlockStudio(page);
  await chooseFile(page, "Resume", subtitlePath);
  assert.match(await finishTransfer(page), /The track is added/);
  await page.getByLabel("Remove Subtitles: Spanish").waitFor();
});

test("typed names survive a visit to another tab, and a reload asks first", async () => {
  await fillFields(page, { "Chapter 3": "Dusk" });
  await openTab(page, "Screeners");
  const dialog = page.waitForEvent("dialog").then((prompt) => prompt.dismiss());
  await Promise.all([page.evaluate(() => location.reload()), dialog]);
  await openTab(page, "Edit");
  assert.equal(await page.getByLabel("Chapter 3").inputValue(), "Dusk");
});

test("earlier input does not replace a later rename, and can be discarded", async () => {
  await fillFields(page, { Name: "Abandoned" });
  await page.getByLabel("Remove Subtitles: Spanish").check();
  await openTab(page, "Overview");
  await cluster.runCommand("edit", upload.title_id, "--name=Final name");
  await openTab(page, "Edit");
  assert.equal(await page.getByLabel("Name", { exact: true }).inputValue(), "Final name");
  await page.getByText("which was saved after you entered “Abandoned”").waitFor();
  assert.ok(await page.getByLabel("Remove Subtitles: Spanish").isChecked());
  await clickButton(page, "Discard input");
  await clickButton(page, "Save changes");
  await page.getByText("Nothing has changed.").waitFor();
});

test("a field keeps the focus and the caret when a track is added", async () => {
  await chooseSubtitles("nl");
  await startBlockedEdit("Add track");
  await page.getByLabel("Chapter 1").fill("Mng");
  await page.keyboard.press("Home");
  await page.keyboard.press("ArrowRight");
  await page.evaluate(() => window.releaseEditLock());
  await page.getByText("The track is added.").waitFor();
  await page.keyboard.type("orni");
  assert.equal(await page.getByLabel("Chapter 1").inputValue(), "Morning");
});

test("input that another export cannot take over is named", async () => {
  await fillFields(page, { "Chapter 2": "Typed" });
  await openTab(page, "Screeners");
  await page.getByLabel("Who is it for?").fill("Jury");
  await page.getByLabel("Shows").selectOption("2");
  await openTab(page, "Overview");
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2, videoKbitS: 120 });
  await cluster.runCommand("upload", path, "--revision-of", upload.title_id);
  await openTab(page, "Screeners");
  await page.getByText("Shows: “2. The storm” is not restored").waitFor();
  assert.equal(await page.getByLabel("Who is it for?").inputValue(), "");
  await openTab(page, "Edit");
  await page.getByText("Chapter 2: “Typed” is not restored").waitFor();
});

test("a deleted film's input does not prevent an unload", async () => {
  const isUnloadPrevented = () => !dispatchEvent(new Event("beforeunload", { cancelable: true }));
  await fillFields(page, { "Chapter 3": "Night" });
  await openTab(page, "Overview");
  assert.equal(await page.evaluate(isUnloadPrevented), true);
  await cluster.runCommand("delete", upload.title_id);
  await page.getByRole("link", { name: "Edit", exact: true }).click();
  await page.getByText("It may have been deleted.").waitFor();
  assert.equal(await page.evaluate(isUnloadPrevented), false);
});

test("browsers revalidate Studio's files, so that an upgrade reaches them", async () => {
  const { headers } = await fetch(new URL("studio_bg.wasm", cluster.urls.studio), {
    method: "HEAD",
  });
  assert.equal(headers.get("cache-control"), "no-cache");
});
