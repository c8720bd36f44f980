import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { restartStorefront, stopStorefront } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

test("the dashboard needs a token and follows the cluster", async (context) => {
  const cluster = await Cluster.start({ routerCount: 3, tabCount: 4 });
  context.after(() => cluster.stop());
  const browser = await launchProfile(cluster, "operator");
  const page = await openPage(browser, cluster.urls.dashboard.split("#")[0]);
  const signIn = async (text) => {
    await page.getByLabel("Link or token").fill(text);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  const waitForTabCount = (count) =>
    page.locator(".u-series", { hasText: new RegExp(`^Counted${count}$`) }).waitFor();

  await signIn("00");
  await page.getByText("the operator token is missing or malformed").waitFor();
  assert.equal(await page.getByRole("heading", { name: "Routers" }).isVisible(), false);

  await signIn(cluster.urls.dashboard);
  await waitForTabCount(4);
  await page.getByRole("cell", { name: "Leader" }).waitFor();
  await page.locator(".stat", { hasText: /^Returning tabs0%$/ }).waitFor();
  await page.locator(".stat", { hasText: /^Routers' monthly egress[1-9]/ }).waitFor();
  process.kill(cluster.tabs[0].pid, "SIGKILL");
  process.kill(cluster.routers[2].pid, "SIGKILL");
  await page.getByText("Routers that are not ready: 2.").waitFor();
  await waitForTabCount(3);

  const [url, token] = cluster.urls.dashboard.split("#");
  const headers = { Authorization: `Bearer ${token}` };
  assert.equal((await fetch(new URL("/api/v1/backup", url), { headers })).status, 403);

  process.kill(cluster.tabs[1].pid, "SIGKILL");
  await page.getByText("Fewer than three tabs are online").waitFor();
  process.kill(cluster.routers[0].pid, "SIGKILL");
  await page.locator("#summary", { hasText: "Unknown" }).waitFor();
  assert.equal(await page.getByText("Ready", { exact: true }).count(), 0);
  assert.deepEqual(browser.pageErrors, []);
});

test("the dashboard reports only what its router can know", async (context) => {
  const cluster = await Cluster.start({
    routerCount: 1,
    tabCount: 3,
    extraArguments: ["--archive"],
  });
  context.after(() => cluster.stop());
  await cluster.runCommand("upload", "--raw", import.meta.filename);
  const browser = await launchProfile(cluster, "operator");
  const [url, token] = cluster.urls.dashboard.split("#");
  const overview = await waitUntil("the overview has the title", async () => {
    const headers = { Authorization: `Bearer ${token}` };
    const body = await (await fetch(new URL("/api/v1/overview", url), { headers })).json();
    return body.gauges?.tabs.archived_pack_count > 0 && body.titles.length > 0 && body;
  });
  await browser.route("**/api/v1/overview*", (route) => route.fulfill({ json: overview }));
  overview.gauges.tabs.archived_pack_count = 0;
  const page = await openPage(browser, cluster.urls.dashboard);
  await page.getByText(/Packs that are archived: 0 of/).waitFor();

  overview.archives[0].stored_index = 0;
  await page.getByText("has not stored the latest commands").waitFor();

  overview.gauges.capacity.headroom_bytes = 30e3;
  await page.getByText(/Only 10.* of further packs/).waitFor();

  overview.archives[0].is_online = false;
  await page.locator(".danger", { hasText: "is offline, so uploads fail" }).waitFor();

  overview.archives[0].is_retired = true;
  overview.routers[0].status.statistics.is_archive_required = true;
  await page.getByText("No archive node is enrolled, so uploads are refused.").waitFor();
  overview.archives[0].is_retired = false;

  // A leader whose followers answer heartbeats, but cannot append entries.
  const [leader] = overview.routers;
  leader.status.voters = [0, 1, 2];
  for (const id of [1, 2]) {
    const status = { ...leader.status, is_leader: false, reason: "the disk is full" };
    overview.routers.push({ ...leader, id, status });
  }
  await page.getByText("No majority of the voters is ready").waitFor();
  assert.equal(await page.locator("#summary").innerText(), "Needs action");

  // The view of a router that is cut off from the others.
  overview.gauges = null;
  overview.routers[0].status.is_leader = false;
  overview.archives[0].is_online = false;
  overview.title_counts.lost_count = 1;
  overview.titles[0].state = "lost";
  await page.getByText("the cluster's figures are unknown").waitFor();
  assert.doesNotMatch(await page.locator("#alerts").innerText(), /lost|is offline/);
  assert.doesNotMatch(await page.locator("#title-health").innerText(), /Lost/);
  assert.deepEqual(browser.pageErrors, []);
});

test("the dashboard is not healthy while the storefront is down", async (context) => {
  const options = { routerCount: 1, tabCount: 3, extraArguments: ["--archive"] };
  const cluster = await Cluster.start(options);
  context.after(() => cluster.stop());
  const page = await openPage(await launchProfile(cluster, "operator"), cluster.urls.dashboard);
  const waitForSummary = (text) => page.locator("#summary", { hasText: text }).waitFor();
  await waitForSummary("Healthy");
  await stopStorefront(cluster);
  await waitForSummary("Needs action");
  await page.getByText("This router cannot reach the storefront").waitFor();
  await restartStorefront(cluster);
  await waitForSummary("Healthy");
});

test("the dashboard tells a storefront's faults from its absence", async (context) => {
  const options = { routerCount: 1, tabCount: 3, extraArguments: ["--archive"] };
  const cluster = await Cluster.start(options);
  context.after(() => cluster.stop());
  const page = await openPage(await launchProfile(cluster, "operator"), cluster.urls.dashboard);
  await stopStorefront(cluster);
  let reply;
  const server = createServer((_, response) =>
    response.writeHead(reply.status, { "content-type": reply.type }).end(reply.body),
  ).listen(new URL(cluster.urls.storefront).port, "127.0.0.1");
  cluster.addCleanup(() => server.close().closeAllConnections());
  for (const [status, type, body, expected] of [
    [503, "text/plain", "its disk is full", "The storefront reports a fault: its disk is full"],
    [200, "text/plain", "no refund was sent", "reports a fault: no refund was sent"],
    [200, "text/html", "<h1>Another site</h1>", /cannot reach the storefront.*status 200/],
    [502, "text/html", "<h1>Bad Gateway</h1>", /cannot reach the storefront.*status 502/],
  ]) {
    reply = { status, type, body };
    await page.locator("#alerts").getByText(expected).waitFor();
    assert.equal(
      await page.locator("#summary").innerText(),
      status === 200 && type === "text/plain" ? "Warning" : "Needs action",
    );
  }
});

test("a router without storefront_url is healthy, and says what it does not check", async (context) => {
  const options = { routerCount: 1, tabCount: 3, extraArguments: ["--archive"] };
  const cluster = await Cluster.start(options);
  context.after(() => cluster.stop());
  const [{ pid, command }] = cluster.routers;
  const path = command.find((argument) => argument.endsWith(".toml"));
  await writeFile(path, (await readFile(path, "utf8")).replace(/^storefront_url.*/m, ""));
  process.kill(pid, "SIGKILL");
  const isRunning = () => fetch(cluster.urls.dashboard).catch(() => false);
  await waitUntil("the router has stopped", async () => !(await isRunning()));
  cluster.spawnCommand(...command.slice(1));
  await waitUntil("the router has started", isRunning);
  const page = await openPage(await launchProfile(cluster, "operator"), cluster.urls.dashboard);
  await page.locator("#summary", { hasText: "Healthy" }).waitFor();
  await page.getByText("No storefront is checked").waitFor();
});

test("the dashboard reports an unverified claim of a retired archive", async (context) => {
  const cluster = await Cluster.start({ routerCount: 1 });
  context.after(() => cluster.stop());
  const browser = await launchProfile(cluster, "operator");
  await browser.route("**/api/v1/overview*", async (route) => {
    const overview = await (await route.fetch()).json();
    const archives = [{ name: "vault", is_retired: true, is_unverified: true }];
    await route.fulfill({ json: { ...overview, archives } });
  });
  const page = await openPage(browser, cluster.urls.dashboard);
  await page.locator("#alerts .danger").getByText("vault claims commands").waitFor();
  await browser.unrouteAll({ behavior: "wait" });
});
