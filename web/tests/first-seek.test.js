// What a new viewer sends in a browser before it has a session.

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

import {
  instrumentWorkers,
  launchProfile,
  openPage,
  recordConnections,
} from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { startWatching, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

let cluster, link;

before(async () => {
  cluster = await Cluster.start({ routerCount: 3, tabCount: 4 });
  const path = await generateFilm(cluster.directory, { chapterDurationS: 4 });
  ({ link } = await cluster.runCommand("upload", path, "--no-renditions"));
});

after(() => cluster?.stop());

/** Returns a page whose `window.driver` has the exports of connections.ts. */
async function openDriverPage(name, url) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("../driver/connections.ts", import.meta.url))],
    bundle: true,
    write: false,
    globalName: "driver",
  });
  const page = await openPage(await launchProfile(cluster, name), url);
  await page.addScriptTag({ content: outputFiles[0].text });
  return page;
}

/** Returns the origin of a server that allows any origin. It ends with the test `t`. */
async function startServer(t, handleConnection) {
  const server = createServer((request, response) => {
    response.writeHead(200, { "Access-Control-Allow-Origin": "*", "Content-Type": "text/html" });
    response.end(String(request.socket.remotePort));
  });
  server.on("connection", handleConnection ?? (() => undefined));
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

test("a worker's request to an edge uses the preconnected socket", async (t) => {
  const page = await openDriverPage("preconnect", await startServer(t));
  const ports = [];
  const edgeUrl = `${await startServer(t, (socket) => ports.push(socket.remotePort))}/range`;
  await page.evaluate((url) => new window.driver.Connections().preconnect(url), edgeUrl);
  await waitUntil("the edge has a connection", () => ports.length > 0);
  const fetchInWorker = (url) => {
    const script = `fetch("${url}", { method: "POST", credentials: "omit" })
      .then((response) => response.text()).then((text) => postMessage(text))`;
    const worker = new Worker(URL.createObjectURL(new Blob([script])));
    return new Promise((resolve) => (worker.onmessage = ({ data }) => resolve(Number(data))));
  };
  assert.equal(await page.evaluate(fetchInWorker, edgeUrl), ports[0]);
});

test("a probe names the STUN server that answers", async () => {
  const page = await openDriverPage("probe", "about:blank");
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
  const context = await launchProfile(cluster, "viewer");
  await instrumentWorkers(context, requireEarlyOpen);
  await waitForPlayback(await startWatching(context, cluster.getPlayerUrl(link)));
});

/** A prelude for `instrumentWorkers` that lists the URLs of WebSockets in `self.socketUrls`. */
function recordSocketUrls() {
  self.socketUrls = [];
  self.WebSocket = class extends WebSocket {
    constructor(url, protocols) {
      super(url, protocols);
      self.socketUrls.push(url);
    }
  };
}

test("a page tries one router of each site, and sends UDP only after the click", async (t) => {
  const createDeadSite = (site) => [1, 2, 3].map((index) => `ws://127.0.0.1:99${site}${index}`);
  const sites = [createDeadSite(1), createDeadSite(2), cluster.routerUrls, createDeadSite(3)];
  let datagramCount = 0;
  const stunSocket = createSocket("udp4", () => datagramCount++);
  stunSocket.bind(Number(new URL(sites[0][0]).port), "127.0.0.1");
  t.after(() => stunSocket.close());
  const context = await launchProfile(cluster, "sites");
  const json = { router_urls: sites.flat(), router_sites: sites };
  await context.route("**/config.json", (route) => route.fulfill({ json }));
  await context.addInitScript(recordConnections);
  await instrumentWorkers(context, recordSocketUrls);
  const page = await openPage(context, cluster.getPlayerUrl(link));
  const startButton = page.getByRole("button", { name: "Start watching" });
  await startButton.waitFor();
  const urls = await page.workers()[0].evaluate(() => self.socketUrls.slice(0, 4));
  const findSite = (url) => sites.findIndex((site) => site.includes(url));
  assert.deepEqual(urls.map(findSite), [0, 1, 2, 3]);
  // The probe's connection and those of the first offers are ready.
  await page.waitForFunction(() => window.constructedCount > 12);
  assert.equal(await page.evaluate(() => window.connections.length), 0);
  assert.equal(datagramCount, 0);
  await startButton.click();
  await waitForPlayback(page);
  const countStunServers = () => window.connections[0]?.getConfiguration().iceServers.length;
  await waitUntil("the page probes the routers", async () => {
    return (await page.evaluate(countStunServers)) > 2 && datagramCount > 0;
  });
});
