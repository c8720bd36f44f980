// Chromium volunteers measure the kernel's NATs.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.js";
import {
  configureNetwork,
  createNat,
  launchInNamespace,
  PUBLIC_IP,
  servePages,
  VOLUNTEER_URL,
} from "./support/network.js";
import { startVolunteer } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

/** Exceeds the filter test, after which a wrong result would show. */
const FILTER_TEST_DURATION_MS = 5000;

const TAB_START_INTERVAL_MS = 10_000;

/**
 * Waits for a result. A page measures its NAT with the other tabs of its gateway, and
 * failovers under load can leave a router without any, so each router gets new tabs meanwhile.
 */
function waitForNetwork(cluster, page) {
  let nextStartMs = Date.now() + TAB_START_INTERVAL_MS;
  return waitUntil("the page has measured its NAT", async () => {
    if (Date.now() >= nextStartMs) {
      nextStartMs = Date.now() + TAB_START_INTERVAL_MS;
      for (const [index, url] of cluster.routerUrls.entries()) {
        const dataDirectory = join(cluster.directory, `target-${index}-${nextStartMs}`);
        cluster.spawnCommand("tab", "--data-dir", dataDirectory, "--router", url);
      }
    }
    return !(await page.locator("#network").textContent()).startsWith("Unknown");
  });
}

test("volunteers classify each kind of NAT", async (t) => {
  const cluster = await Cluster.start({ tabCount: 24, extraArguments: ["--listen-ip", PUBLIC_IP] });
  t.after(() => cluster.stop());
  for (const [index, kind] of ["Open", "Restricted", "Symmetric"].entries()) {
    const { host } = await createNat(cluster, index, kind);
    await servePages(cluster, host);
    const context = await launchInNamespace(cluster, kind, host);
    const page = await startVolunteer(context, VOLUNTEER_URL);
    const expected = `${kind} NAT, no IPv6`;
    await waitForNetwork(cluster, page);
    await page.getByText(expected).waitFor();
    await sleep(kind === "Restricted" ? FILTER_TEST_DURATION_MS : 0);
    assert.equal(await page.locator("#network").textContent(), expected);
    await context.close();
  }
});

test("a volunteer learns its IPv6 address from the routers", async (t) => {
  await configureNetwork(`ip address add 2001:db8::2/64 dev host0 nodad
    ip route add default via 2001:db8::1`);
  const cluster = await Cluster.start({
    routerCount: 1,
    tabCount: 2,
    extraArguments: ["--listen-ip", "2001:db8::2"],
  });
  t.after(() => cluster.stop());
  await servePages(cluster, process.pid);
  const page = await startVolunteer(
    await launchInNamespace(cluster, "ipv6", process.pid),
    VOLUNTEER_URL,
  );
  await page.getByText("with IPv6").waitFor();
  await cluster.waitForTabCount(3);
});
