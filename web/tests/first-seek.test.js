// What a new viewer sends in a browser before it has a session.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

import { instrumentWorkers, launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { startWatching, waitForPlayback } from "./support/player.js";

let cluster;

before(async () => {
  cluster = await Cluster.start({ routerCount: 3, tabCount: 4 });
});

after(() => cluster?.stop());

test("a probe names the STUN server that answers", async () => {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("../driver/connections.ts", import.meta.url))],
    bundle: true,
    write: false,
    globalName: "driver",
  });
  const page = await openPage(await launchProfile(cluster, "probe"), "about:blank");
  await page.addScriptTag({ content: outputFiles[0].text });
  const expected = new URL(cluster.routerUrls[0]).host;
  const probe = (addresses) =>
    new Promise((resolve) => {
      const connections = new window.driver.Connections();
      connections.setListener({
        handleCandidates: () => undefined,
        handleStunAnswered: (_, address) => resolve(address),
      });
      connections.createChannel(1, undefined, addresses);
    });
  assert.equal(await page.evaluate(probe, ["127.0.0.1:9999", expected]), expected);
});

/** A prelude for `instrumentWorkers` that fails each WebSocket whose upgrade has no request. */
function requireEarlyOpen() {
  self.WebSocket = class extends WebSocket {
    constructor(url, protocols) {
      super(protocols.length > 0 || self.hasSentEarlyOpen ? url : "ws://127.0.0.1:9999", protocols);
      this.addEventListener(
        "open",
        () => (self.hasSentEarlyOpen ||= this.protocol === "blindcast"),
      );
    }
  };
}

test("a router accepts an upgrade that has the ticket", async () => {
  const path = await generateFilm(cluster.directory, { chapterDurationS: 4 });
  const { link } = await cluster.runCommand("upload", path, "--no-renditions");
  const context = await launchProfile(cluster, "viewer");
  await instrumentWorkers(context, requireEarlyOpen);
  await waitForPlayback(await startWatching(context, cluster.getPlayerUrl(link)));
});
