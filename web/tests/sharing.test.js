// Viewers that opted to share serve hot scenes to each other.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launchProfile, openPage, recordConnections } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

/** More than a handshake and the requests of a connection. */
const MIN_SERVED_BYTES = 32 * 1024;

let cluster, url;

/** Returns the page's connections, each with the ICE username fragments of both ends. */
function listConnections(page) {
  return page.evaluate(() => {
    const getUfrag = (description) => /a=ice-ufrag:(\S+)/.exec(description?.sdp)?.[1];
    const describe = async (connection) => {
      const statistics = [...(await connection.getStats()).values()];
      return {
        localUfrag: getUfrag(connection.localDescription),
        remoteUfrag: getUfrag(connection.remoteDescription),
        receivedBytes: statistics.find(({ type }) => type === "transport")?.bytesReceived ?? 0,
      };
    };
    const isOpen = (connection) => connection.connectionState === "connected";
    return Promise.all(window.connections.filter(isOpen).map(describe));
  });
}

/** Returns the most bytes that `receiver` has got on one connection to the page `sender`. */
async function getServedBytes(sender, receiver) {
  const ufrags = (await listConnections(sender)).map(({ localUfrag }) => localUfrag);
  const connections = await listConnections(receiver);
  const fromSender = connections.filter(({ remoteUfrag }) => ufrags.includes(remoteUfrag));
  return Math.max(0, ...fromSender.map(({ receivedBytes }) => receivedBytes));
}

async function startViewer(name, modeLabel) {
  const context = await launchProfile(cluster, name);
  await context.addInitScript(recordConnections);
  const page = await openPage(context, url);
  await page.getByLabel(modeLabel).check();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  return page;
}

before(async () => {
  // A scene is striped over 12 caches, so a sharing viewer is needed as one of them.
  cluster = await Cluster.start({ routerCount: 1, tabCount: 11 });
  const path = await generateFilm(cluster.directory, { videoKbitS: 1500 });
  url = cluster.getPlayerUrl((await cluster.runCommand("upload", path, "--no-renditions")).link);
});

after(() => cluster?.stop());

test("a sharing viewer serves a hot scene to viewers that share, and never meets the others", async () => {
  const sharers = [];
  for (const name of ["first", "second", "third"]) {
    sharers.push(await startViewer(name, "Direct, and share"));
  }
  const direct = await startViewer("direct", /^\s*Direct\s+Fastest/);
  const pages = [...sharers, direct];
  const pairs = sharers.flatMap((sender) =>
    sharers.filter((receiver) => receiver !== sender).map((receiver) => [sender, receiver]),
  );
  // Concurrent seeks make a scene hot. The positions alternate, so that neither is buffered.
  let seekCount = 0;
  let sharer;
  await waitUntil("a viewer has received a scene from a sharing viewer", async () => {
    const timeS = seekCount++ % 2 === 0 ? 100 : 10;
    await Promise.all(pages.map((page) => seekTo(page, timeS)));
    const byteCounts = await Promise.all(pairs.map((pair) => getServedBytes(...pair)));
    sharer = pairs[byteCounts.findIndex((byteCount) => byteCount >= MIN_SERVED_BYTES)]?.[0];
    return sharer !== undefined;
  });
  await Promise.all(pages.map((page) => waitForPlayback(page)));

  const getSharedText = (page) => page.locator("#shared-bytes").textContent();
  await waitUntil("the page shows it", async () => (await getSharedText(sharer)) !== "0 B");
  assert.equal(await getSharedText(direct), "0 B");
  for (const page of sharers) {
    assert.equal(await getServedBytes(page, direct), 0);
  }
  for (const page of pages) {
    assert.deepEqual(page.context().pageErrors, []);
  }
});
