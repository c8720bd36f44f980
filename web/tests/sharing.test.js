// Viewers that opted to share serve hot scenes to other viewers.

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
  // A scene is striped over 12 caches, so the sharing viewer is needed as one of them.
  cluster = await Cluster.start({ routerCount: 1, tabCount: 11 });
  const path = await generateFilm(cluster.directory, { videoKbitS: 1500 });
  url = cluster.getPlayerUrl((await cluster.runCommand("upload", path, "--no-renditions")).link);
});

after(() => cluster?.stop());

test("a sharing viewer serves a hot scene to another viewer, and the others serve nothing", async () => {
  const sharer = await startViewer("sharer", "Direct, and share");
  const viewers = [];
  for (const name of ["first", "second"]) {
    viewers.push(await startViewer(name, /^\s*Direct\s+Fastest/));
  }
  // Concurrent seeks make a scene hot. The positions alternate, so that neither is buffered.
  let seekCount = 0;
  await waitUntil("a viewer has received a scene from the sharing viewer", async () => {
    const timeS = seekCount++ % 2 === 0 ? 100 : 10;
    await Promise.all(viewers.map((viewer) => seekTo(viewer, timeS)));
    const byteCounts = await Promise.all(viewers.map((viewer) => getServedBytes(sharer, viewer)));
    return Math.max(...byteCounts) >= MIN_SERVED_BYTES;
  });
  await Promise.all(viewers.map((viewer) => waitForPlayback(viewer)));

  const getSharedText = (page) => page.locator("#shared-bytes").textContent();
  await waitUntil("the page shows it", async () => (await getSharedText(sharer)) !== "0 B");
  for (const page of viewers) {
    assert.equal(await getSharedText(page), "0 B");
  }
  for (const page of [sharer, ...viewers]) {
    assert.deepEqual(page.context().pageErrors, []);
  }
});
