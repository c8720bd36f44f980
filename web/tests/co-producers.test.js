// Two members co-produce each other's film, one in Studio and one on the command line. Each test continues from the last.

import assert from "node:assert/strict";
import { readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { BINARY, runProgram } from "./support/fixture.js";
import { startWatching } from "./support/player.js";
import { restartStorefront, startPaymentProvider, stopStorefront } from "./support/storefront.js";
import { clickButton, fillFields, openOwnerStudio, openTab } from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const NAME = "Ana <b>& Co";
const SIZES = { phone: { width: 360, height: 740 }, desktop: { width: 1280, height: 900 } };

let cluster, studio, provider, guestKey, hostKey, hostFilmId, guestFilmId;

async function runAsGuest(...options) {
  const config = ["--json", "--config", join(cluster.directory, "guest.toml")];
  return JSON.parse((await runProgram(BINARY, [...config, ...options])).stdout);
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  provider = await startPaymentProvider(cluster);
  const config = await readFile(join(cluster.directory, "client.toml"), "utf8");
  await writeFile(join(cluster.directory, "guest.toml"), config.replace(/root_secret = .*/, ""));
  guestKey = (await runAsGuest("keygen")).public_key;
  await cluster.runCommand("member", "add", guestKey);
  const publishFilm = async (name, runCommand) => {
    const options = { name, chapterTitles: ["One", "Two"], chapterDurationS: 2, videoKbitS: 100 };
    const { title_id: id } = await runCommand(
      "upload",
      await generateFilm(cluster.directory, options),
    );
    await runCommand("publish", id, "--offer=film=4");
    return id;
  };
  hostFilmId = await publishFilm("Harbour", cluster.runCommand.bind(cluster));
  guestFilmId = await publishFilm("Ferry", runAsGuest);
  studio = await openOwnerStudio(cluster, "host");
});
after(() => cluster?.stop());

const openView = (hash) => studio.goto(`${studio.url().split("#")[0]}#${hash}`);

async function auditStudio(name) {
  for (const [device, size] of Object.entries(SIZES)) {
    await studio.setViewportSize(size);
    await auditPage(studio, `co-producers-${name}-${device}`);
  }
}

function download(link) {
  return cluster.runCommand(
    "download",
    link,
    "--output",
    join(cluster.directory, `${Date.now()}.mp4`),
  );
}

/** A share starts with the second after its change. */
async function payForFilm(id) {
  const startS = Math.floor(Date.now() / 1000) + 1;
  await waitUntil("the next second has begun", () => Date.now() >= startS * 1000);
  const { headers } = await fetch(`${cluster.urls.storefront}api/titles/${id}/access`);
  const cookie = headers.getSetCookie()[0].split(";")[0];
  await fetch(`${cluster.urls.storefront}api/offers/${id}:film/checkout`, { headers: { cookie } });
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
}

/** Returns the net amounts of a film in the statement, in ascending order. */
async function listNets(id) {
  const month = new Date().toISOString().slice(0, 7);
  const { rows } = await cluster.runCommand(
    "statement",
    month,
    "--data-dir",
    cluster.storefront.data_dir,
  );
  return rows
    .filter((row) => row.title_id === id)
    .map((row) => row.net)
    .toSorted();
}

test("an owner adds and removes a co-producer in Studio, who uses the rights on the command line", async () => {
  await assert.rejects(runAsGuest("rentals", hostFilmId), /another owner/);
  await openView(`films/${hostFilmId}/co-producers`);
  await fillFields(studio, { "Public key": guestKey, Name: NAME, "Share in percent": "12.5" });
  await clickButton(studio, "Save co-producer");
  await studio.getByText(`${NAME} · 12.5%`).waitFor();
  const [film] = (await runAsGuest("co-producer", "titles")).films;
  assert.deepEqual([film.id, film.share], [hostFilmId, "12.5%"]);
  hostKey = film.owner;

  await runAsGuest("publish", hostFilmId, "--offer=film=8");
  await payForFilm(hostFilmId);
  const [{ net, own_net: ownNet }] = (await runAsGuest("rentals", hostFilmId)).earnings;
  assert.deepEqual([net, ownNet, await listNets(hostFilmId)], ["8.00", "1.00", ["1.00", "7.00"]]);
  for (const options of [
    ["voucher", hostFilmId],
    ["rentals", hostFilmId, "--revoke=1"],
    ["publish", hostFilmId, "--latest"],
    ["publish", hostFilmId, `--trailer-of=${guestFilmId}`],
    ["pass", "list", hostFilmId],
    ["co-producer", "add", hostFilmId, guestKey, "--share=100"],
  ]) {
    await assert.rejects(runAsGuest(...options), /only the film's owner may/);
  }

  const { url } = await runAsGuest("co-producer", "grant", hostFilmId, "--label=Jury");
  const viewer = await startWatching(await launchProfile(cluster, "jury"), url);
  await viewer.goto("about:blank");
  await waitUntil("the report arrives", async () => {
    const { audiences } = await runAsGuest("audience", hostFilmId);
    return audiences.some(({ name, play_count: count }) => name === "Jury" && count === 1);
  });
  await openTab(studio, "Audience");
  await studio.getByRole("region", { name: "Jury" }).waitFor();
  await openTab(studio, "Co-producers");
  await studio.getByRole("group", { name: "Jury" }).getByText(`from ${NAME}`).waitFor();
  assert.equal(await studio.getByRole("button", { name: "Copy link" }).count(), 0);
  await auditStudio("owner");
  await clickButton(studio, "Remove");
  await clickButton(studio.getByRole("dialog"), "Remove");
  await studio.getByText("Revoked", { exact: true }).waitFor();
  await assert.rejects(download(url), /revoked/);
  await assert.rejects(runAsGuest("unpublish", hostFilmId), /another owner/);
  await payForFilm(hostFilmId);
  assert.deepEqual(await listNets(hostFilmId), ["1.00", "15.00"]);
});

test("a co-producer edits the listing, sends a screener and reads the earnings in Studio", async () => {
  await runAsGuest("co-producer", "add", guestFilmId, hostKey, "--share=25");
  await studio.getByRole("link", { name: "Co-productions" }).click();
  await studio.getByRole("link", { name: "Ferry" }).waitFor();
  await auditStudio("list");
  await studio.getByRole("link", { name: "Ferry" }).click();
  await openTab(studio, "Storefront");
  await fillFields(studio, { Description: "By two.", "Whole film": "6", "2. Two": "2" });
  await clickButton(studio, "Publish changes");
  await studio.getByText("Viewers can rent it now").waitFor();
  assert.equal(await studio.getByRole("button", { name: /vouchers/ }).count(), 0);
  await payForFilm(guestFilmId);
  await openTab(studio, "Rentals");
  assert.match(
    await studio.getByRole("region", { name: "Earnings" }).innerText(),
    /6\.00\s+\D*1\.50/,
  );

  await openTab(studio, "Screeners");
  await fillFields(studio, { "Who is it for?": "Press" });
  await studio.getByLabel("Shows").selectOption("2");
  await clickButton(studio, "Create screener");
  await clickButton(studio, "Copy link");
  const link = await studio.getByLabel("Screener link").inputValue();
  await auditStudio("screeners");
  await download(link);
  const [screener] = (await runAsGuest("co-producer", "list", guestFilmId)).screeners;
  assert.deepEqual([screener.content, screener.link], ["2. Two", null]);
  await runAsGuest("co-producer", "revoke", guestFilmId, screener.ticket_id);
  await assert.rejects(download(link), /revoked/);

  await studio.getByRole("link", { name: "Earnings" }).click();
  await studio.getByText("16.50").waitFor();
  await auditStudio("earnings");
});

test("a restore undoes no change of co-producers, and a removed member has no rights", async () => {
  const [directory, backup] = [cluster.storefront.data_dir, join(cluster.directory, "backup")];
  await cluster.runCommand("storefront-backup", "--data-dir", directory, "--output", backup);
  await runAsGuest("co-producer", "remove", guestFilmId, hostKey);
  await cluster.runCommand("co-producer", "add", hostFilmId, guestKey, "--share=40");
  await stopStorefront(cluster);
  const path = join(directory, "storefront.sqlite");
  await Promise.all(["-wal", "-shm"].map((suffix) => rm(path + suffix)));
  await rename(backup, path);
  await restartStorefront(cluster);
  await assert.rejects(cluster.runCommand("rentals", guestFilmId), /another owner/);
  await waitUntil("the share has returned", async () => {
    const { films } = await runAsGuest("co-producer", "titles");
    return films[0]?.share === "40%";
  });
  await runAsGuest("rentals", hostFilmId);
  await cluster.runCommand("member", "remove", guestKey);
  await assert.rejects(runAsGuest("rentals", hostFilmId), /not an enrolled member/);
});
