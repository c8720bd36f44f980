// The volunteer page in a private window, and when its router restarts or is upgraded.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import {
  getText,
  giveConsent,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { waitForState } from "./support/volunteer.js";

let cluster;

before(async () => (cluster = await Cluster.start({ routerCount: 1 })));
after(() => cluster?.stop());

test("a private window, whose storage is in memory, stores little", async () => {
  const browser = await launchDefaultBrowser(cluster, "private");
  const page = await openDefaultPage(await browser.createBrowserContext(), cluster.urls.volunteer);
  await giveConsent(page);
  assert.equal(await getText(page, "quota-bytes"), "250 MB");
  await browser.close();
});

test("the page retries each file that its router does not deliver", async () => {
  const context = await launchProfile(cluster, "retry");
  for (const name of ["config.json", "worker.js"]) {
    await context.route(`**/${name}`, (route) => route.abort(), { times: 1 });
  }
  const page = await openPage(context, cluster.urls.volunteer);
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await waitForState(page, "Volunteering");
  assert.equal(await page.locator("#error").textContent(), "");
  await context.close();
});

test("the page reloads itself when the routers have a later wire version", async (t) => {
  const router = createServer().listen(0, "127.0.0.1");
  t.after(() => router.close());
  router.on("upgrade", (request, socket) => {
    const key = `${request.headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const accept = createHash("sha1").update(key).digest("base64");
    socket.on("error", () => {}).resume();
    socket.write("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n");
    socket.write(`Connection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`);
    // A binary WebSocket message with one control frame, whose message has wire version 255.
    socket.end(Buffer.from([0x82, 6, 0x10, 1, 0, 0, 0, 255]));
  });
  await once(router, "listening");
  const context = await launchProfile(cluster, "upgrade");
  const json = { router_urls: [`ws://127.0.0.1:${router.address().port}`] };
  await context.route("**/config.json", (route) => route.fulfill({ json }), { times: 1 });
  const page = await openPage(context, cluster.urls.volunteer);
  const reload = page.waitForEvent("load");
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await reload;
  await waitForState(page, "Volunteering");
});
