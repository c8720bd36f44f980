// A relay-only viewer plays a premiere from the range endpoint of a router or of an edge.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { instrumentWorkers, launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import { seekTo, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

/** The test has its own network namespace. */
const EDGE_ADDRESS = "127.0.0.1:7990";

/** Two segments. */
const MIN_RANGE_BYTES = 600_000;

let cluster, upload;

/** A prelude for `instrumentWorkers` that counts the bytes of range responses by origin. */
function countRangeBytes() {
  self.rangeBytes = {};
  const nativeFetch = fetch;
  self.fetch = async (url, options) => {
    const response = await nativeFetch(url, options);
    if (!String(url).endsWith("/range")) {
      return response;
    }
    const { origin } = new URL(url);
    const transform = (bytes, controller) => {
      self.rangeBytes[origin] = (self.rangeBytes[origin] ?? 0) + bytes.length;
      controller.enqueue(bytes);
    };
    return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
  };
}

/** Plays until a server whose origin starts with `prefix` has sent film bytes. */
async function playFromServer(name, prefix) {
  await cluster.runCommand("announce", upload.title_id);
  const context = await launchProfile(cluster, name, { args: ["--ignore-certificate-errors"] });
  await instrumentWorkers(context, countRangeBytes);
  const page = await openPage(context, cluster.getPlayerUrl(upload.link));
  await page.getByLabel("Relay only").check();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  await waitUntil(`${prefix} has sent ${MIN_RANGE_BYTES} bytes`, async () => {
    const counts = await page.workers()[0].evaluate(() => Object.entries(self.rangeBytes));
    return counts.some(([origin, count]) => origin.startsWith(prefix) && count > MIN_RANGE_BYTES);
  });
  assert.deepEqual(context.pageErrors, []);
  return page;
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 4 });
  const path = await generateFilm(cluster.directory, { videoKbitS: 1500 });
  upload = await cluster.runCommand("upload", path, "--no-renditions");
});

after(() => cluster?.stop());

test("plays from the router's range endpoint over HTTP/1.1", async () => {
  await (await playFromServer("plain", "http://")).close();
});

// The endpoint answers a CORS preflight with 404, so these requests have needed none.
test("plays from an edge over HTTP/2, and seeks on when the edge is killed", async () => {
  const [tokenPath, certificatePath, keyPath] = ["token", "certificate.pem", "key.pem"].map(
    (name) => join(cluster.directory, name),
  );
  const request =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge " +
    "-addext subjectAltName=IP:127.0.0.1";
  await runProgram("openssl", [...request.split(" "), "-out", certificatePath, "-keyout", keyPath]);
  const { token } = await cluster.runCommand("edges", "token", `https://${EDGE_ADDRESS}`);
  await writeFile(tokenPath, token);
  const edge = cluster.spawnCommand(
    ...["edge", "--router", cluster.routerUrls[0], "--token-file", tokenPath],
    ...["--listen", EDGE_ADDRESS, "--uplink-mbit-s", 1000],
    ...["--certificate-file", certificatePath, "--private-key-file", keyPath],
  );
  await waitUntil("the edge has joined", async () => {
    return (await cluster.runCommand("edges", "list")).edges.length === 1;
  });
  const page = await playFromServer("secure", `https://${EDGE_ADDRESS}`);
  edge.kill("SIGKILL");
  await seekTo(page, 100);
  await waitForPlayback(page);

  await page.goto(cluster.urls.dashboard);
  const alert = page.getByText(`Edges that are down: https://${EDGE_ADDRESS}`);
  await alert.waitFor();
  await page.locator("#edges").getByText("No answer").waitFor();
  const headers = { Authorization: `Bearer ${cluster.urls.dashboard.split("#")[1]}` };
  const metrics = await fetch(new URL("/metrics", cluster.urls.dashboard), { headers });
  assert.match(await metrics.text(), /^blindcast_delivery_absent_edge_count 1$/m);
  await cluster.runCommand("edges", "revoke", token);
  await alert.waitFor({ state: "hidden" });
});
