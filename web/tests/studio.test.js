// A filmmaker's journeys in Studio: joining, uploading, editing, sharing and selling.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { BINARY, runProgram } from "./support/fixture.js";
import { seekTo, startWatching } from "./support/player.js";
import { openCheckout, startPaymentProvider } from "./support/storefront.js";
import {
  chooseFile,
  clickButton,
  createInvitation,
  fillFields,
  finishTransfer,
  getStudioUrl,
  openOwnerStudio,
  openTab,
  PASSPHRASE,
  saveDownload,
  submitNewPassphrase,
  unlockStudio,
  uploadFilm,
} from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const NAME = "Harbour <b>&</b> Winter";

let cluster, page, viewer, filmPath;

const getPath = (name) => join(cluster.directory, name);
const runFfmpeg = (options, ...paths) =>
  runProgram("ffmpeg", ["-v", "error", "-y", ...options.split(" "), ...paths]);

async function findTitle(name) {
  return (await cluster.runCommand("list")).titles.find((title) => title.name === name);
}

async function hashFrames(path) {
  const { stdout } = await runFfmpeg("-i", path, "-map", "0:v", "-f", "md5", "-");
  return stdout;
}

async function openFilm(name, tab) {
  await page.getByRole("link", { name: "Films", exact: true }).click();
  await page.getByRole("heading", { name, level: 3 }).click();
  await openTab(page, tab);
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3, extraArguments: ["--archive"] });
  [page, viewer] = await Promise.all([
    openOwnerStudio(cluster, "owner"),
    launchProfile(cluster, "viewer"),
  ]);
});

afterEach(() => assert.deepEqual(page.context().pageErrors, []));
after(() => cluster?.stop());

test("a member joins, and restores the key on another computer and on the command line", async () => {
  const invitation = await createInvitation(cluster, "Harbour Films");
  const first = await openPage(await launchProfile(cluster, "first"), invitation);
  await first.getByText("Welcome, Harbour Films").waitFor();
  await submitNewPassphrase(first, "Join", "short");
  await first.getByRole("alert").getByText("too short").waitFor();
  await submitNewPassphrase(first, "Join");
  const code = await first.locator(".recovery-code").innerText();
  // The code is shown until the member has confirmed keeping it.
  await first.reload();
  await unlockStudio(first, "an incorrect passphrase");
  await first.getByRole("alert").getByText("incorrect").waitFor();
  await unlockStudio(first);
  assert.equal(await first.locator(".recovery-code").innerText(), code);
  const keyPath = await saveDownload(first, "Download key file", getPath("key.toml"));
  await first.getByLabel("I have kept my recovery code").check();
  await clickButton(first, "Continue");
  await first.getByText("Drop a film here").waitFor();
  const storage = JSON.stringify(await first.context().storageState({ indexedDB: true }));
  assert.ok(storage.includes("blindcast-key-1.") && !storage.includes(code.slice(0, 8)));

  const env = { ...process.env, BLINDCAST_PASSPHRASE: PASSPHRASE };
  assert.match(
    (await runProgram(BINARY, ["--config", keyPath, "list"], { env })).stdout,
    /No titles/,
  );

  const second = await openPage(await launchProfile(cluster, "second"), invitation);
  await submitNewPassphrase(second, "Join");
  await second.getByRole("alert").getByText("already been used").waitFor();
  await second.goto(getStudioUrl(cluster));
  await second.getByLabel("Key file").setInputFiles(keyPath);
  await fillFields(second, { "Its passphrase": PASSPHRASE });
  await clickButton(second, "Open key file");
  await second.getByRole("link", { name: "Your key" }).click();
  await fillFields(second, { "Current passphrase": PASSPHRASE });
  await submitNewPassphrase(second, "Change passphrase", "another passphrase");
  await second.getByText("Changed.").waitFor();
  await fillFields(second, { Passphrase: "another passphrase" });
  await clickButton(second, "Show recovery code");
  await second.getByText(code).waitFor();
  await Promise.all([first.context().close(), second.context().close()]);
});

test("Studio adopts a film that the command line saved first", async () => {
  const path = await generateFilm(cluster.directory, { name: "Earlier", chapterDurationS: 2 });
  await cluster.runCommand(
    "upload",
    path,
    ...(await generateSubtitles(cluster.directory, "en", "Text")),
  );
  const expected = await cluster.runCommand("list");
  assert.match(await uploadFilm(page, path), /already saved/);
  assert.deepEqual(await cluster.runCommand("list"), expected);
});

test("a dropped film is copied without loss, with its original, and the command line adopts both", async () => {
  filmPath = await generateFilm(cluster.directory, { name: NAME, chapterDurationS: 4 });
  await page.getByLabel("Also keep the original file").check();
  const { x, y } = await page.getByText("Drop a film here").boundingBox();
  const devTools = await page.context().newCDPSession(page);
  const data = { items: [], files: [filmPath], dragOperationsMask: 1 };
  for (const type of ["dragEnter", "dragOver", "drop"]) {
    await devTools.send("Input.dispatchDragEvent", { type, x, y, data });
  }
  assert.match(await finishTransfer(page), /Video: copied.*\(eng\): copied.*\(por\): copied/s);
  await page.getByRole("link", { name: NAME }).getByText("Safe").waitFor();
  const expected = await cluster.runCommand("list");
  const { title_id, chapters, tracks } = await findTitle(NAME);
  assert.deepEqual([chapters.join(), tracks.join()], ["One,Two,Three", "video,audio,audio:2"]);

  const upload = await cluster.runCommand("upload", filmPath);
  assert.deepEqual([upload.title_id, upload.new_chunk_count], [title_id, 0]);
  await cluster.runCommand("upload", "--raw", filmPath);
  assert.deepEqual(await cluster.runCommand("list"), expected);
  await cluster.runCommand("download", upload.link, "--output", getPath("download.mp4"));
  assert.equal(await hashFrames(getPath("download.mp4")), await hashFrames(filmPath));

  await openFilm(NAME, "Overview");
  const original = await saveDownload(page, "Download", getPath("original.mp4"));
  await finishTransfer(page);
  assert.ok((await readFile(original)).equals(await readFile(filmPath)));
});

test("an edit changes only what it names", async () => {
  await openFilm(NAME, "Edit");
  const codePoints = Array.from("\ufeff1\n00:00:00,000 --> 00:00:09,000\nÉté\n", (text) =>
    text.codePointAt(0),
  );
  await writeFile(getPath("wide.srt"), Uint32Array.from(codePoints));
  await fillFields(page, { Language: "fr" });
  await page.getByLabel("File", { exact: true }).setInputFiles(getPath("wide.srt"));
  await clickButton(page, "Add track");
  await page.getByRole("alert").getByText("it is UTF-32").waitFor();
  await writeFile(getPath("fr.srt"), "1\r\n00:00:00,000 --> 00:00:09,000\r\nÉté\r\n", "latin1");
  await fillFields(page, { Language: "fr" });
  await page.getByLabel("File", { exact: true }).setInputFiles(getPath("fr.srt"));
  await clickButton(page, "Add track");
  await page.getByRole("alert").getByText("line 3 is not valid UTF-8").waitFor();
  await page.getByLabel("Text encoding").selectOption("Western European");
  await clickButton(page, "Add track");
  await page.getByText("1 of 1 cues").waitFor();

  await runFfmpeg("-f lavfi -i sine=d=5", getPath("de.wav"));
  await page.getByLabel("Kind").selectOption("Audio");
  await fillFields(page, { Language: "de" });
  await page.getByLabel("File", { exact: true }).setInputFiles(getPath("de.wav"));
  await clickButton(page, "Add track");
  await page.getByText("padded to the film's 12.0 s").waitFor();

  await fillFields(page, { "Chapter 2": "The storm" });
  await page.getByLabel("Remove Audio: Portuguese").check();
  await clickButton(page, "Save changes");
  await page.getByLabel("Remove Audio: Portuguese").waitFor({ state: "detached" });
  const { title_id, chapters, tracks } = await findTitle(NAME);
  assert.deepEqual(
    [chapters.join(), tracks.join()],
    ["One,The storm,Three", "video,audio,subtitle:fr,audio:de"],
  );
  const { link } = await cluster.runCommand("grant", title_id, "--track", "subtitle:fr");
  await cluster.runCommand("download", link, "--output", getPath("fr.vtt"));
  assert.match(await readFile(getPath("fr.vtt"), "utf8"), /Été/);
});

test("a screener plays until any device revokes it", async () => {
  await openFilm(NAME, "Screeners");
  await fillFields(page, { "Who is it for?": "Festival jury" });
  await clickButton(page, "Create screener");
  await clickButton(page, "Copy link");
  const link = await page.getByLabel("Screener link").inputValue();
  const player = await startWatching(viewer, link);
  await seekTo(player, 9);
  await player.close();

  const { title_id: titleId } = await findTitle(NAME);
  await cluster.runCommand("grant", titleId, "--label", "Press");
  const otherDevice = await openOwnerStudio(cluster, "screeners");
  await otherDevice.getByRole("heading", { name: NAME, level: 3 }).click();
  await openTab(otherDevice, "Screeners");
  await otherDevice.getByRole("group", { name: "Press" }).waitFor();
  await clickButton(otherDevice.getByRole("group", { name: "Festival jury" }), "Revoke");
  await clickButton(otherDevice.getByRole("dialog"), "Revoke");
  await otherDevice.getByText("Revoked", { exact: true }).waitFor();
  await otherDevice.close();
  const { screeners } = await cluster.runCommand("screeners", titleId);
  assert.deepEqual(Object.fromEntries(screeners.map((item) => [item.label, item.is_revoked])), {
    "Festival jury": true,
    Press: false,
  });
  await page.reload();
  await unlockStudio(page);
  await page.getByText("Revoked", { exact: true }).waitFor();
  const download = (link) =>
    cluster.runCommand("download", link, "--output", getPath("denied.mp4"));
  await assert.rejects(download(link), /revoked/);

  await openFilm(NAME, "Screeners");
  for (const [name, expected] of [
    ["Earlier", "a link to another film"],
    [NAME, "no longer plays"],
  ]) {
    const grant = await cluster.runCommand("grant", (await findTitle(name)).title_id);
    await fillFields(page, { Link: grant.link });
    await clickButton(page, "Revoke this link");
    await page.getByText(expected).waitFor();
    await (name === NAME && assert.rejects(download(grant.link), /revoked/));
  }
});

test("a draft is published, rented and paid for, and a paid rental prevents deletion", async () => {
  const provider = await startPaymentProvider(cluster);
  const listingUrl = new URL(
    `api/titles/${(await findTitle(NAME)).title_id}`,
    cluster.urls.storefront,
  );
  await openFilm(NAME, "Storefront");
  await runFfmpeg("-f lavfi -i gradients=s=400x600 -frames 1", getPath("poster.jpg"));
  await chooseFile(page, "Choose a poster", getPath("poster.jpg"));
  await fillFields(page, {
    Description: "A winter in the harbour.",
    Credits: "Camera: <i>crew</i>",
    "Sites that may embed the film": "https://example.org",
    "Whole film": "3.50",
  });
  await page.reload();
  await unlockStudio(page);
  await page.getByText("your unpublished draft").waitFor();
  assert.equal((await fetch(listingUrl)).status, 404);
  await clickButton(page, "Publish");
  const url = await page.getByRole("link", { name: "View in the storefront" }).getAttribute("href");
  await page.locator(".poster img").evaluate((image) => image.decode());
  const listing = await (await fetch(listingUrl)).json();
  assert.deepEqual(
    [listing.name, listing.credits, listing.offers[0].price],
    [NAME, "Camera: <i>crew</i>", "3.50 EUR"],
  );

  const { headers } = await fetch(new URL(`player/?title=${listing.id}&embed`, url));
  assert.match(headers.get("content-security-policy"), /frame-ancestors https:\/\/example.org$/);

  const shop = await openPage(viewer, url);
  await shop.getByRole("button", { name: /^Rent/ }).first().click();
  await openCheckout(shop);
  await provider.sendEvent("payment.succeeded", provider.orders[0]);
  await openTab(page, "Rentals");
  await page.getByRole("row", { name: /Whole film.*Active/ }).waitFor();
  await page.getByRole("link", { name: "Earnings" }).click();
  await page.getByRole("row", { name: /Winter.*€3\.50/ }).waitFor();

  await openFilm(NAME, "Storefront");
  await clickButton(page, "Unpublish");
  await page.getByText("Draft", { exact: true }).waitFor();
  for (const [name, expected] of [
    [NAME, "Paid rentals are still running"],
    ["Earlier", "Drop a film here"],
  ]) {
    await openFilm(name, "Overview");
    await clickButton(page, "Delete film");
    await clickButton(page.getByRole("dialog"), "Delete");
    await page.getByText(expected).waitFor();
    assert.equal(Boolean(await findTitle(name)), name === NAME);
  }

  // A refund ends its link even while the title is frozen.
  const { link } = await (await viewer.request.get(`${listingUrl}/access`)).json();
  const { key } = (await cluster.runCommand("member", "list")).members.find(
    ({ name }) => name === "demo",
  );
  await cluster.runCommand("member", "remove", key);
  await provider.sendEvent("payment.refunded", provider.orders[0]);
  await waitUntil("the link is revoked", () =>
    cluster.runCommand("download", link, "--output", getPath(`${Date.now()}.mp4`)).then(
      () => false,
      ({ message }) => /revoked/.test(message),
    ),
  );
  await cluster.runCommand("member", "add", key);
});

test("the page follows a film's safety", async () => {
  await openFilm(NAME, "Overview");
  await page.getByText("on at least three volunteers").waitFor();
  process.kill(cluster.tabs[0].pid, "SIGKILL");
  await page.getByText("fewer than three copies").waitFor();
});
