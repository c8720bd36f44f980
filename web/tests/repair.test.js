// A cluster whose only volunteers are browsers. Each test continues from the one before.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  countReceivedBytes,
  getReceivedBytes,
  instrumentWorkers,
  launchProfile,
  openPage,
} from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { stopProcess } from "./support/fixture.js";
import { generateFilm } from "./support/film.js";
import {
  clickPosition,
  getTime,
  seekTo,
  startWatching,
  waitForPlayback,
} from "./support/player.js";
import {
  damageRecord,
  getFigure,
  listRecordNames,
  startVolunteer,
  waitForState,
} from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

const departedIds = [];
const volunteers = [];
let profileCount = 0;
let cluster, film, player;

async function addVolunteers(count) {
  const addVolunteer = async () => {
    const context = await launchProfile(cluster, ++profileCount);
    await instrumentWorkers(context, countReceivedBytes);
    // A small quota makes the routers recommend small packs, so that the film has many.
    volunteers.push(await startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": 0.1 }));
  };
  await Promise.all(Array.from({ length: count }, addVolunteer));
}

async function closeVolunteers(count) {
  for (const page of volunteers.splice(0, count)) {
    assert.deepEqual(page.context().pageErrors, []);
    departedIds.push(page.tabId);
    await page.context().close();
  }
  return cluster.waitForReplication(film.title_id, departedIds);
}

async function sumReceivedBytes(pages) {
  const counts = await Promise.all(pages.map(getReceivedBytes));
  const sumTransport = (name) => counts.reduce((sum, count) => sum + count[name], 0);
  return { direct: sumTransport("RTCDataChannel"), relayed: sumTransport("WebSocket") };
}

before(async () => {
  cluster = await Cluster.start();
  await addVolunteers(5);
});

after(() => cluster?.stop());

test("a film uploads to browsers, and plays and scrubs in another", async () => {
  film = await cluster.runCommand("upload", await generateFilm(cluster.directory));
  const context = await launchProfile(cluster, "viewer");
  await instrumentWorkers(context, countReceivedBytes);
  player = await startWatching(context, cluster.getPlayerUrl(film.link));
  await clickPosition(player, 0.75);
  await waitForPlayback(player);
  const timeS = await getTime(player);
  assert.ok(timeS > 89 && timeS < 110, `position ${timeS} s after a click at 90 s`);
  assert.ok((await getReceivedBytes(player)).RTCDataChannel > 100_000);
});

test("browsers repair each other while playback continues", async () => {
  await seekTo(player, 2);
  const survivors = volunteers.slice(2);
  const before = await sumReceivedBytes(survivors);
  await Promise.all([closeVolunteers(2), waitForPlayback(player, 4)]);
  const { direct, relayed } = await sumReceivedBytes(survivors);
  assert.ok(direct - before.direct > relayed - before.relayed, "repair bytes go tab to tab");
  await seekTo(player, 60);
  await player.getByRole("button", { name: "Pause" }).click();
  assert.deepEqual(player.context().pageErrors, []);
});

test("a browser reconstructs a pack from parity", async () => {
  const packs = await cluster.waitForReplication(film.title_id, departedIds);
  const lostPack = packs.find((pack) => !pack.is_parity);
  for (const page of volunteers) {
    await page.getByRole("button", { name: "Pause" }).click();
    await waitForState(page, "Paused");
  }
  for (const page of volunteers) {
    await damageRecord(page, lostPack.id, "delete");
    await page.reload();
    await waitForState(page, "Paused");
  }
  await Promise.all(volunteers.map((page) => page.getByRole("button", { name: "Resume" }).click()));
  await waitUntil("a browser reports a reconstruction", async () => {
    const counts = await Promise.all(
      volunteers.map((page) => getFigure(page, "reconstructed-count")),
    );
    return counts.some((count) => count > 0);
  });
  await waitUntil("every browser stores the lost pack", async () => {
    const names = await Promise.all(volunteers.map(listRecordNames));
    return names.every((list) => list.some((name) => name.includes(lostPack.id)));
  });
});

test("native and browser tabs repair each other", async () => {
  const nativeTabs = ["a", "b", "c"].map((name) => cluster.startNativeTab(`native-${name}`));
  await cluster.waitForTabCount(6);
  await closeVolunteers(2);
  const packs = await closeVolunteers(1);
  departedIds.push(...packs.flatMap((pack) => pack.holders));
  await seekTo(player, 115);

  await addVolunteers(3);
  for (const child of nativeTabs.slice(0, 2)) {
    await stopProcess(child, "SIGKILL");
  }
  await waitUntil("the browsers hold two replicas of every pack", async () => {
    const status = await cluster.runCommand("status", film.title_id);
    const countBrowsers = ({ holders }) => holders.filter((id) => !departedIds.includes(id)).length;
    return status.packs.every((pack) => countBrowsers(pack) >= 2);
  });
  await stopProcess(nativeTabs[2], "SIGKILL");
  await cluster.waitForReplication(film.title_id, departedIds);
  const { direct, relayed } = await sumReceivedBytes(volunteers);
  assert.ok(direct > relayed, `${direct} direct bytes, ${relayed} relayed`);
  await seekTo(player, 1);
});

test("the player reports that no replica is reachable, and resumes when one returns", async () => {
  // Routers cache the scenes that they relay. Of a new film, they and the page have only the start.
  const path = await generateFilm(cluster.directory, { name: "Unwatched film" });
  const { link } = await cluster.runCommand("upload", path);
  player = await startWatching(player.context(), cluster.getPlayerUrl(link));
  await player.getByRole("button", { name: "Pause" }).click();
  await Promise.all(volunteers.map((page) => page.goto("about:blank")));
  await clickPosition(player, 0.7);
  await player.getByRole("heading", { name: "Playback stopped" }).waitFor();
  await Promise.all(volunteers.map((page) => page.goto(cluster.urls.volunteer)));
  await player.locator("#overlay").waitFor({ state: "hidden" });
  await player.getByRole("button", { name: "Play", exact: true }).click();
  await waitForPlayback(player);
});

test("a browser that closes and reopens counts again without a download", async () => {
  const { tabId } = volunteers[0];
  const context = volunteers[0].context();
  const hasAllPacks = async () => {
    const { packs } = await cluster.runCommand("status", film.title_id);
    return packs.every(({ holders }) => holders.includes(tabId));
  };
  // The tab saves its proofs of placement within a second.
  await setTimeout(2000);
  const copiedCount = await getFigure(volunteers[0], "copied-count");
  await volunteers.shift().close();
  await addVolunteers(1);
  await cluster.waitForReplication(film.title_id, [...departedIds, tabId]);
  await addVolunteers(1);
  const page = await openPage(context, cluster.urls.volunteer);
  await waitForState(page, "Volunteering");
  await cluster.waitForTabCount(5);
  assert.equal(await hasAllPacks(), false, "the packs have three other holders");
  await closeVolunteers(1);
  assert.equal(await hasAllPacks(), true);
  assert.equal(await getFigure(page, "copied-count"), copiedCount);
  assert.deepEqual(await listRecordNames(volunteers.at(-1)), []);
});
