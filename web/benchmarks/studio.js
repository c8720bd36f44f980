// Uploads a film in Studio over an emulated link, and prints each stage's time and the peak memory.
// Usage: tests/isolate node benchmarks/studio.js FILE [MBIT_S]

import { setTimeout as sleep } from "node:timers/promises";

import { openPage } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import { launchInNamespace, PUBLIC_IP, servePages } from "../tests/support/network.js";
import { chooseFile, finishTransfer, restoreOwnerKey } from "../tests/support/studio.js";
import { measureUsage } from "../tests/support/usage.js";
import { createShapedNamespace } from "./shaped-link.js";

const SAMPLE_INTERVAL_MS = 500;

const [path, mbitS = 100] = process.argv.slice(2);
const cluster = await Cluster.start({
  routerCount: 1,
  tabCount: 12,
  extraArguments: ["--listen-ip", PUBLIC_IP],
});
try {
  const link = { uplink_mbit_s: mbitS, downlink_mbit_s: mbitS, rtt_ms: 20, loss_ratio: 0 };
  const namespace = await createShapedNamespace(cluster, 0, link);
  await servePages(cluster, namespace);
  const page = await openPage(
    await launchInNamespace(cluster, "owner", namespace),
    "http://localhost/studio/",
  );
  await restoreOwnerKey(cluster, page);
  const idle = measureUsage(cluster, "owner");
  await chooseFile(page, "Choose a file", path);
  const stages = {};
  for (let previousMs = performance.now(); await page.getByRole("progressbar").count();) {
    const [name] = (await page.getByRole("article").locator("p").last().innerText()).split(" · ");
    await sleep(SAMPLE_INTERVAL_MS);
    const [stage, usage] = [
      (stages[name] ??= { durationMs: 0, pageMib: 0, browserMib: 0 }),
      measureUsage(cluster, "owner"),
    ];
    stage.durationMs += Math.round(performance.now() - previousMs);
    stage.pageMib = Math.max(stage.pageMib, usage.pageMib);
    stage.browserMib = Math.max(stage.browserMib, usage.browserMib);
    previousMs = performance.now();
  }
  console.log(await finishTransfer(page));
  console.table(stages);
  const storedBytes = (await cluster.runCommand("list")).titles[0].stored_bytes;
  console.log({
    idle,
    storedBytes,
    uploadMbitS: (8 * storedBytes) / stages.Uploading.durationMs / 1000,
  });
} finally {
  await cluster.stop();
}
