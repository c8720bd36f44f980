import assert from "node:assert/strict";
import { test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";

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
