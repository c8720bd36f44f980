// What Studio shows and returns after a title or the stored key has changed.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import {
  chooseFile,
  clickButton,
  createInvitation,
  finishTransfer,
  getStudioUrl,
  openOwnerStudio,
  PASSPHRASE,
  submitNewPassphrase,
  unlockStudio,
  uploadFilm,
} from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

let cluster, page;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  page = await openOwnerStudio(cluster, "owner");
});

after(() => cluster?.stop());

async function uploadCut(chapterTitles, ...options) {
  const path = await generateFilm(cluster.directory, { chapterTitles, chapterDurationS: 2 });
  return { path, titleId: (await cluster.runCommand("upload", path, ...options)).title_id };
}

async function writeInput(name, content) {
  const path = join(cluster.directory, name);
  await writeFile(path, content);
  return path;
}

async function openAccount() {
  await page.getByRole("link", { name: "Your key" }).click();
  await page.getByRole("heading", { name: "Your key" }).waitFor();
}

async function openFilm(titleId, tabPath = "") {
  await openAccount();
  await page.evaluate((hash) => (location.hash = hash), `films/${titleId}/${tabPath}`);
  await page.getByRole("navigation", { name: "Film" }).waitFor();
}

async function addOriginal(titleId, path) {
  await openFilm(titleId);
  await chooseFile(page, "Add an original", path);
  return finishTransfer(page);
}

test("a chapter screener keeps its link after a recut, and a stale form creates none", async () => {
  const { titleId } = await uploadCut(["Feature", "Trailer"]);
  const createScreener = async () => {
    await page.getByLabel("Who is it for?").fill("Press");
    await page.getByLabel("Shows").selectOption({ label: "2. Trailer" });
    await clickButton(page, "Create screener");
  };
  const copyLink = async () => {
    await clickButton(page, "Copy link");
    return page.getByLabel("Screener link").inputValue();
  };
  await openFilm(titleId, "screeners");
  await createScreener();
  const expected = await copyLink();
  await uploadCut(["Trailer", "Feature"], "--revision-of", titleId);
  await createScreener();
  await page.getByText("The film has been changed meanwhile").waitFor();
  await openFilm(titleId, "screeners");
  assert.equal(await copyLink(), expected);
});

test("a recut keeps the edited titles of moved chapters, and a stale form edits none", async () => {
  const { titleId } = await uploadCut(["One", "Two"]);
  const renameSecondChapter = async (title, expected) => {
    await page.getByLabel("Chapter 2").fill(title);
    await clickButton(page, "Save changes");
    await page.getByText(expected).waitFor();
  };
  const assertTitles = async (expected) => {
    const { titles } = await cluster.runCommand("list");
    assert.deepEqual(titles.find(({ title_id }) => title_id === titleId).chapters, expected);
  };
  await openFilm(titleId, "edit");
  await renameSecondChapter("Storm", "Changes saved");
  await uploadCut(["Prologue", "One", "Two"], "--revision-of", titleId);
  await assertTitles(["Prologue", "One", "Storm"]);
  await renameSecondChapter("Calm", "The film has been changed meanwhile");
  await uploadCut(["Overture", "One", "Two"], "--revision-of", titleId);
  await assertTitles(["Overture", "One", "Storm"]);
});

test("an export that has the edited chapter titles keeps them", async () => {
  const { titleId } = await uploadCut(["Dawn", "Noon", "Dusk"]);
  const expected = ["Night", "Dawn", "Noon"];
  await openFilm(titleId, "edit");
  for (const [index, title] of expected.entries()) {
    await page.getByLabel(`Chapter ${index + 1}`).fill(title);
  }
  await clickButton(page, "Save changes");
  await page.getByText("Changes saved").waitFor();
  // The second export omits a chapter, so its titles are where they were before the edit.
  for (const chapters of [expected, expected.slice(1)]) {
    await uploadCut(chapters, "--revision-of", titleId);
    const { titles } = await cluster.runCommand("list");
    assert.deepEqual(titles.find(({ title_id }) => title_id === titleId).chapters, chapters);
  }
});

test("an original is refused if another file has replaced it", async () => {
  const { titleId } = await uploadCut(["Replaced"]);
  const path = await writeInput("first.bin", "master 1");
  const { title_id: rawId } = await cluster.runCommand("upload", "--raw", path);
  const otherPath = await writeInput("second.bin", "master 2");
  await cluster.runCommand("upload", "--raw", otherPath, "--revision-of", rawId);
  assert.match(await addOriginal(titleId, path), /another file has replaced/i);
  await cluster.runCommand("upload", "--raw", path, "--revision-of", rawId);
  assert.match(await addOriginal(titleId, path), /Saved byte for byte/);
});

test("several films list one original", async () => {
  const [path, titleIds] = [await writeInput("shared.bin", "shared master"), []];
  for (const chapterTitle of ["Long", "Short", "Teaser"]) {
    const { titleId } = await uploadCut([chapterTitle]);
    assert.match(await addOriginal(titleId, path), /Saved byte for byte/);
    titleIds.push(titleId);
  }
  const originals = page.getByRole("region", { name: "Original files" });
  for (const titleId of titleIds) {
    await openFilm(titleId);
    assert.match(await originals.innerText(), /shared\.bin/);
  }
  await clickButton(originals, "Delete");
  assert.match(await page.getByRole("dialog").innerText(), /3 films/);
  await page.keyboard.press("Escape");
});

test("a replaced subtitle track keeps its label", async () => {
  const { titleId } = await uploadCut(["Subtitled"]);
  const saveSubtitles = async (text) => {
    const path = await writeInput("en.srt", `1\n00:00:00,000 --> 00:00:01,000\n${text}\n`);
    await openFilm(titleId, "edit");
    await page.getByLabel("Language", { exact: true }).fill("en");
    await page.getByLabel("File", { exact: true }).setInputFiles(path);
    await clickButton(page, "Add track");
    await page.getByText("Changes saved").waitFor();
  };
  await saveSubtitles("Helo");
  await openFilm(titleId, "edit");
  await page.getByLabel(/^Subtitles: /).fill("English SDH");
  await clickButton(page, "Save changes");
  await page.getByText("Changes saved").waitFor();
  await saveSubtitles("Hello");
  assert.equal(await page.getByLabel(/^Subtitles: /).inputValue(), "English SDH");
});

test("an export keeps a subtitle file only if Studio left out a stream", async () => {
  const streamPath = await writeInput("stream.srt", "1\n00:00:00,000 --> 00:00:01,000\nStream\n");
  const generateExport = async (name, hasStream) => {
    const path = join(cluster.directory, `${name}.mkv`);
    const input = "-v error -f lavfi -i testsrc2=s=160x96:d=2 -i".split(" ");
    const output = `-metadata title=${name} -metadata:s:s language=eng${hasStream ? "" : " -sn"}`;
    await runProgram("ffmpeg", [...input, streamPath, ...output.split(" "), path]);
    return path;
  };
  for (const [name, hasStream, expected] of [
    ["embedded", true, /File/],
    ["plain", false, /Stream/],
  ]) {
    await page.getByRole("link", { name: "Films", exact: true }).click();
    // Studio leaves out a compressed stream.
    const firstPath = join(cluster.directory, `${name}-1.mkv`);
    const compression = hasStream ? ["--compression", "1:zlib"] : [];
    await runProgram("mkvmerge", [
      "--quiet",
      "-o",
      firstPath,
      ...compression,
      await generateExport(name, hasStream),
    ]);
    assert.match(await uploadFilm(page, firstPath), hasStream ? /Saved.*left out/s : /Saved/);
    const { titles } = await cluster.runCommand("list");
    const { title_id: titleId } = titles.find((title) => title.name === name);
    const uploadExport = (path, ...options) =>
      cluster.runCommand("upload", path, "--revision-of", titleId, ...options);
    const subtitles = await generateSubtitles(cluster.directory, "en", "File");
    await uploadExport(await generateExport(`${name}-2`, false), ...subtitles);
    await uploadExport(await generateExport(`${name}-3`, true));
    const { link } = await cluster.runCommand("grant", titleId, "--track=subtitle:en");
    const outputPath = join(cluster.directory, `${name}.vtt`);
    await cluster.runCommand("download", link, "--output", outputPath);
    assert.match(await readFile(outputPath, "utf8"), expected);
  }
});

test("the edit list of a chapter track moves the chapters", async () => {
  const options = { name: "Trimmed", chapterDurationS: 4, keyframeIntervalS: 1 };
  const path = await generateFilm(cluster.directory, options);
  // The video's, the two audio tracks' and the chapter track's edit each start 5 s later.
  const bytes = await readFile(path);
  let offset = bytes.lastIndexOf("moov");
  for (const timescale of [12_800, 48_000, 48_000, 1000]) {
    offset = bytes.indexOf("elst", offset + 1);
    bytes.writeUInt32BE(7000, offset + 12);
    bytes.writeUInt32BE(bytes.readUInt32BE(offset + 16) + 5 * timescale, offset + 16);
  }
  await writeFile(path, bytes);
  await page.getByRole("link", { name: "Films", exact: true }).click();
  assert.match(await uploadFilm(page, path), /Chapters: 1 left out/);
  const { titles } = await cluster.runCommand("list");
  const { title_id: titleId, chapters } = titles.find(({ name }) => name === "Trimmed");
  assert.deepEqual(chapters, ["Two", "Three"]);
  const { link } = await cluster.runCommand("grant", titleId);
  const outputPath = join(cluster.directory, "trimmed.mp4");
  await cluster.runCommand("download", link, "--output", outputPath);
  const probe = "-v error -show_entries chapter=start_time -of csv=p=0".split(" ");
  const { stdout } = await runProgram("ffprobe", [...probe, outputPath]);
  assert.deepEqual(stdout.trim().split("\n").map(Number), [0, 3]);
});

test("a film that was deleted and uploaded again is on sale only once it is published", async () => {
  const { titleId, path } = await uploadCut(["Deleted"]);
  const fetchStatus = async () =>
    (await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront))).status;
  await cluster.runCommand("publish", titleId, "--offer=film=3");
  await openFilm(titleId);
  await clickButton(page, "Delete film");
  await clickButton(page.getByRole("dialog"), "Delete");
  await page.getByText("Drop a film here").waitFor();
  await cluster.runCommand("upload", path);
  await waitUntil("the storefront refuses the title", async () => (await fetchStatus()) === 410);
  await openFilm(titleId, "storefront");
  assert.doesNotMatch(await page.locator("#view").innerText(), /This film is on sale|Viewers now/);
  await page.getByText("Not on sale", { exact: true }).waitFor();
  await clickButton(page, "Publish");
  await page.getByText("This film is on sale.").waitFor();
  assert.equal(await fetchStatus(), 200);
});

test("a refused file is still listed after a reload", async () => {
  await page.getByRole("link", { name: "Films", exact: true }).first().click();
  await chooseFile(page, "Choose a file", await writeInput("notes.mp4", "not a film"));
  await page.getByText("Studio cannot use this file").waitFor();
  await page.reload();
  await unlockStudio(page);
  assert.match(await finishTransfer(page), /notes\.mp4[^]*Studio cannot use this file/);
});

test("a page neither offers nor restores the key file of a replaced passphrase", async () => {
  const context = await launchProfile(cluster, "member");
  const first = await openPage(context, await createInvitation(cluster, "Ana"));
  await submitNewPassphrase(first, "Join");
  await first.getByText("Keep your recovery code").waitFor();
  const second = await openPage(context, `${getStudioUrl(cluster)}#account`);
  const confirmBackup = async (each) => {
    await each.getByLabel("I have kept my recovery code").check();
    await clickButton(each, "Continue");
  };
  await unlockStudio(second);
  await confirmBackup(second);
  await second.getByLabel("Current passphrase").fill(PASSPHRASE);
  await submitNewPassphrase(second, "Change passphrase", "summer harbour lantern");
  await second.getByText("Changed. Earlier key files").waitFor();

  await clickButton(first, "Download key file");
  await first.getByText("Another Studio page has changed or removed the key").waitFor();
  await confirmBackup(first);
  await first.getByText("Drop a film here").waitFor();
  await first.reload();
  await unlockStudio(first, "summer harbour lantern");
  await first.getByText("Drop a film here").waitFor();
  await context.close();
});

test("removing the key locks every page, and none can unlock it again", async () => {
  await openFilm((await uploadCut(["Locked"])).titleId, "screeners");
  await page.getByLabel("Who is it for?").fill("Press");
  // A prompt would let the member keep the page unlocked.
  page.on("dialog", (prompt) => prompt.dismiss());
  const lockedPage = await openPage(page.context(), getStudioUrl(cluster));
  const otherPage = await openPage(page.context(), `${getStudioUrl(cluster)}#account`);
  await unlockStudio(otherPage);
  await clickButton(otherPage, "Remove from this browser");
  await clickButton(otherPage.getByRole("dialog"), "Remove");
  await otherPage.getByText("Open your Studio").waitFor();
  await unlockStudio(lockedPage);
  for (const each of [page, lockedPage]) {
    await each.getByText("Another Studio page has removed or replaced the key").waitFor();
    await each.getByText("Open your Studio").waitFor();
  }
});
