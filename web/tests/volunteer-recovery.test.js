// The volunteer page in a private window, with a last replica, and when its router restarts or is upgraded.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { routeToNewerRouter } from "./support/newer-router.js";
import {
  getText,
  giveConsent,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { stopProcess } from "./support/fixture.js";
import { startServer } from "./support/storefront.js";
import {
  damageFile,
  damageRecord,
  getFigure,
  listRecordNames,
  startVolunteer,
  waitForState,
} from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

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

test("the page retries if only its writer fails to load the module", async () => {
  const context = await launchProfile(cluster, "writer");
  let prelude = 'self.fetch = () => Promise.reject(new Error("no module"));';
  // Playwright does not route the requests of a nested worker.
  const url = await startServer(cluster, async (request, response) => {
    const reply = await fetch(new URL(request.url, cluster.urls.volunteer));
    const body = Buffer.from(await reply.arrayBuffer());
    response.writeHead(reply.status, { "content-type": reply.headers.get("content-type") ?? "" });
    response.end(request.url === "/writer.js" ? prelude + body : body);
  });
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await page.locator("#error").getByText("no module").waitFor();
  prelude = "";
  await waitForState(page, "Volunteering");
  await context.close();
});

test("the page retries a download that gets no answer", async () => {
  const context = await launchProfile(cluster, "stalled");
  const stall = new Promise((resolve) => context.route("**/tab_bg.wasm", resolve, { times: 1 }));
  const page = await context.newPage();
  await page.clock.install();
  await page.goto(cluster.urls.volunteer);
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await stall;
  await page.clock.fastForward("01:00");
  await waitForState(page, "Volunteering");
  await context.close();
});

test("the page replaces a worker that is blocked", async () => {
  const context = await launchProfile(cluster, "blocked");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  const worker = page.workers().find((candidate) => candidate.url().endsWith("worker.js"));
  const replacement = page.waitForEvent("worker");
  await worker.evaluate(() => {
    setTimeout(() => {
      for (;;);
    });
  });
  await replacement;
  await waitForState(page, "Volunteering");
  await context.close();
});

test("a page that failed stands by once another tab volunteers", async () => {
  const context = await launchProfile(cluster, "standby");
  const page = await openPage(context, cluster.urls.volunteer);
  await page.route("**/config.json", (route) => route.abort());
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await waitForState(page, "Retrying");
  await waitForState(await openPage(context, cluster.urls.volunteer), "Volunteering");
  await waitForState(page, "Standing by");
  assert.equal(await page.locator("#error").textContent(), "");
  await context.close();
});

test("the page reloads itself when the routers have a later wire version", async (t) => {
  const context = await launchProfile(cluster, "upgrade");
  await routeToNewerRouter(t, context);
  const page = await openPage(context, cluster.urls.volunteer);
  const reload = page.waitForEvent("load");
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await reload;
  await waitForState(page, "Volunteering");
  await page.close();
});

test("the page and its erase dialog say when the tab holds a last replica", async () => {
  const context = await launchProfile(cluster, "last-replica");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  const others = ["a", "b"].map((name) => cluster.startNativeTab(name));
  await cluster.waitForTabCount(3);
  await cluster.runCommand("upload", "--raw", import.meta.filename);
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page.getByText("Other volunteers will replace the copies.").waitFor();
  await Promise.all(others.map((child) => stopProcess(child)));
  await page.getByText(/only copy online of \d+ packs?. Part of a film may be lost/).waitFor();
  assert.ok(await page.locator("#last-replicas").isVisible());
  assert.doesNotMatch(await page.locator("footer").innerText(), /three copies|whenever you like/);
  cluster.startNativeTab("c");
  await page.locator("#last-replicas").waitFor({ state: "hidden" });
});

/** Returns a cluster with one title, whose only holder is the page. */
async function startOnlyHolder(t) {
  const cluster = await Cluster.start({ routerCount: 1 });
  t.after(() => cluster.stop());
  const page = await startVolunteer(await launchProfile(cluster, "only"), cluster.urls.volunteer);
  const others = ["a", "b"].map((name) => cluster.startNativeTab(name));
  await cluster.waitForTabCount(3);
  const { link } = await cluster.runCommand("upload", "--raw", import.meta.filename);
  await Promise.all(others.map((child) => stopProcess(child)));
  const names = await listRecordNames(page);
  // The page refreshes its figures periodically, and shows 0 until then.
  await waitUntil(
    "all packs are counted",
    async () => (await getFigure(page, "pack-count")) === names.length,
  );
  return { cluster, page, link, names };
}

test("the warning says when last replicas are offline, in a tab that stands by too", async (t) => {
  const { cluster, page } = await startOnlyHolder(t);
  const second = await openPage(page.context(), cluster.urls.volunteer);
  const waitForWarning = (page, text) => page.locator("#last-replicas").getByText(text).waitFor();
  await waitForWarning(second, "This browser has the only copy online");
  await second.getByRole("button", { name: "Pause" }).click();
  for (const each of [page, second]) {
    await waitForWarning(each, /only known copy.*is not sending.*Please resume/);
  }
  await page.getByRole("button", { name: "Resume" }).click();
  await waitForWarning(page, "This tab has the only copy online");
  await page.getByLabel("Traffic a day").fill("0.001");
  await page.getByLabel("Traffic a day").blur();
  await waitForWarning(page, /is not sending.*raise your daily limit/);
});

test("last replicas with a damaged prefix stay readable", async (t) => {
  const { cluster, page, link, names } = await startOnlyHolder(t);
  for (const name of names) {
    await damageRecord(page, name, "prefix");
  }
  await cluster.runCommand("download", link, "--output", join(cluster.directory, "output"));
  assert.equal(await getFigure(page, "pack-count"), names.length);
});

test("the page does not count packs whose files are missing", async (t) => {
  const { cluster, page, names } = await startOnlyHolder(t);
  for (const name of names) {
    await damageRecord(page, name, "delete");
  }
  cluster.startNativeTab("c");
  await waitUntil("no pack is counted", async () => (await getFigure(page, "pack-count")) === 0);
  assert.equal(await getFigure(page, "unreadable-count"), names.length);
  assert.ok(await page.locator("#unreadable").isVisible());
});

test("last replicas survive damage to the identity and cluster files", async (t) => {
  const { cluster, page, link, names } = await startOnlyHolder(t);
  const readFile = (name) =>
    page.evaluate(async (name) => {
      const root = await navigator.storage.getDirectory();
      const handle = await (await root.getDirectoryHandle("blindcast")).getFileHandle(name);
      return new Uint8Array(await (await handle.getFile()).arrayBuffer()).join();
    }, name);
  const waitForFile = (name, expected) =>
    waitUntil(`${name} is intact`, async () => (await readFile(name).catch(String)) === expected);
  const [identityFile, clusterFile] = [await readFile("identity"), await readFile("cluster")];
  await damageFile(page, "identity", { index: 20, mask: 1 });
  await waitForFile("identity", identityFile);

  const versionIndex = 6;
  for (const [name, damage] of [
    ["identity", { index: 20, mask: 1 }],
    ["identity", { index: versionIndex, mask: 2 }],
    ["cluster", { index: 20, mask: 1 }],
    ["cluster", { isDeleted: true }],
  ]) {
    await page.goto(new URL("config.json", cluster.urls.volunteer).href);
    await damageFile(page, name, damage);
    await page.goto(cluster.urls.volunteer);
    await waitForState(page, "Volunteering");
    await waitForFile("cluster", clusterFile);
    const output = join(cluster.directory, `${name}-${damage.index}`);
    await cluster.runCommand("download", link, "--output", output);
    assert.equal(await getFigure(page, "pack-count"), names.length);
  }
});

test("a limit may have a decimal comma, and other text leaves it unchanged", async () => {
  const context = await launchProfile(cluster, "comma");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  const field = page.getByLabel("Traffic a day");
  const typeLimit = async (text) => {
    await field.clear();
    await field.pressSequentially(text);
    await field.press("Tab");
  };
  const readLimit = () => JSON.parse(localStorage.getItem("blindcast.volunteer.v1")).dailyGb;
  await typeLimit("0,5");
  await waitUntil("the limit is 0.5", async () => (await page.evaluate(readLimit)) === 0.5);
  for (const text of ["1,000", "2 GB"]) {
    await field.fill(text);
    await field.press("Tab");
    await page.getByText("Traffic a day (GB) stays 0.5. Enter a number").waitFor();
  }
  await context.close();
});

test("a store without its cluster file keeps its packs from another cluster", async (t) => {
  const { cluster, page, link, names } = await startOnlyHolder(t);
  const other = await Cluster.start({ routerCount: 1, tabCount: 3 });
  t.after(() => other.stop());
  // The other catalog removes the serials that the store's packs have in their own cluster.
  const { title_id: titleId } = await other.runCommand("upload", "--raw", import.meta.filename);
  await other.runCommand("delete", titleId, "--force");
  await other.runCommand("catalog", "collect-unknown");

  await page.goto(new URL("config.json", cluster.urls.volunteer).href);
  await damageFile(page, "cluster", { isDeleted: true });
  const json = { router_urls: other.routerUrls };
  await page.context().route("**/config.json", (route) => route.fulfill({ json }));
  await page.goto(cluster.urls.volunteer);
  const isRefused = async () => /cluster file/.test(await page.locator("#error").textContent());
  await waitUntil(
    "the tab is refused, or has deleted a pack",
    async () => (await isRefused()) || (await listRecordNames(page)).length < names.length,
  );
  assert.deepEqual(await listRecordNames(page), names);
  assert.equal((await other.runCommand("status")).tab_count, 3);

  await page.context().unrouteAll();
  await page.reload();
  await waitForState(page, "Volunteering");
  await cluster.runCommand("download", link, "--output", join(cluster.directory, "output"));
});
