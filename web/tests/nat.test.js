// Volunteers behind one NAT and a viewer behind another.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import {
  countReceivedBytes,
  getReceivedBytes,
  instrumentWorkers,
  recordConnections,
} from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import {
  configureNetwork,
  createNat,
  launchInNamespace,
  PLAYER_URL,
  PUBLIC_IP,
  servePages,
  VOLUNTEER_URL,
} from "./support/network.js";
import { seekTo, startWatching, waitForDirectPlayback, waitForPlayback } from "./support/player.js";
import { startVolunteer } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

let cluster, volunteerNat, viewerNat, context, url, page;

/** Returns the remote address of each established peer connection. */
function listRemoteAddresses() {
  const addresses = [];
  for (const connection of window.connections.filter((c) => c.connectionState === "connected")) {
    const { remote } = connection.sctp.transport.iceTransport.getSelectedCandidatePair();
    addresses.push(remote.address);
  }
  return addresses;
}

before(async () => {
  cluster = await Cluster.start({ extraArguments: ["--listen-ip", PUBLIC_IP] });
  [volunteerNat, viewerNat] = [await createNat(cluster, 1), await createNat(cluster, 2)];
  await Promise.all([volunteerNat, viewerNat].map(({ host }) => servePages(cluster, host)));
  for (const name of ["a", "b", "c"]) {
    await startVolunteer(await launchInNamespace(cluster, name, volunteerNat.host), VOLUNTEER_URL);
  }
  const { link } = await cluster.runCommand("upload", await generateFilm(cluster.directory));
  url = `${PLAYER_URL}#${link.split("#")[1]}`;
  context = await launchInNamespace(cluster, "viewer", viewerNat.host);
  await instrumentWorkers(context, countReceivedBytes);
  await context.addInitScript(recordConnections);
});

after(() => cluster?.stop());

test("peers behind separate NATs connect directly through the routers' STUN", async () => {
  page = await startWatching(context, url);
  await waitUntil("a connection reaches the volunteers' NAT", async () =>
    (await page.evaluate(listRemoteAddresses)).includes(volunteerNat.publicIp),
  );
  await seekTo(page, 60);
  await waitForPlayback(page, 8);
  const { RTCDataChannel: directBytes, WebSocket: relayedBytes } = await getReceivedBytes(page);
  assert.ok(directBytes > relayedBytes, `${directBytes} direct bytes, ${relayedBytes} relayed`);
});

test("a viewer returns to data channels after its public address changes", async (t) => {
  await configureNetwork(
    `ip address flush dev wan
    ip address add 10.210.2.3/24 dev wan
    ip route add default via 10.210.2.1`,
    viewerNat.gateway,
  );
  const startMs = performance.now();
  await waitForDirectPlayback(page);
  t.diagnostic(`direct after ${Math.round(performance.now() - startMs)} ms`);
});

test("with UDP blocked, open and new players use the relay", async () => {
  await configureNetwork(
    "nft insert rule ip home transit meta l4proto udp drop",
    viewerNat.gateway,
  );
  await seekTo(page, 110);
  await page.close();
  page = await startWatching(context, url);
  await seekTo(page, 60);
  const { RTCDataChannel: directBytes, WebSocket: relayedBytes } = await getReceivedBytes(page);
  assert.equal(directBytes, 0);
  assert.ok(relayedBytes > 100_000);
  assert.deepEqual(context.pageErrors, []);
});
