// Measures a hidden browser tab's throughput, CPU time and memory on unshaped loopback links.
// Usage: npm run benchmark:tab [-- --forwarded]
//
// --forwarded measures the path of browsers that cannot transfer a data channel to a worker.

import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { disableChannelTransfer } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import {
  giveConsent,
  hidePage,
  launchDefaultBrowser,
  openDefaultPage,
} from "../tests/support/default-browser.js";
import { stopProcess } from "../tests/support/fixture.js";
import { measureUsage } from "../tests/support/usage.js";

const FILE_LENGTH = 400e6;

const cluster = await Cluster.start({ routerCount: 1 });
const rows = {};

/** `operation` returns the bytes that it transferred. */
async function measurePhase(name, operation) {
  const [startS, before] = [performance.now() / 1000, measureUsage(cluster, "tab")];
  const byteCount = await operation();
  const durationS = performance.now() / 1000 - startS;
  const { cpuS, pageMib, browserMib } = measureUsage(cluster, "tab");
  rows[name] = {
    mb_s: Number((byteCount / 1e6 / durationS).toFixed(1)),
    cpu_cores: Number(((cpuS - before.cpuS) / durationS).toFixed(3)),
    page_mib: pageMib,
    browser_mib: browserMib,
  };
}

try {
  const nativeTabs = ["a", "b", "c"].map((name) => cluster.startNativeTab(name));
  await cluster.waitForTabCount(3);
  const path = join(cluster.directory, "file.bin");
  await writeFile(path, randomBytes(FILE_LENGTH));
  const { title_id: titleId, link } = await cluster.runCommand("upload", "--raw", path);

  const script = process.argv.includes("--forwarded") ? disableChannelTransfer : undefined;
  const page = await openDefaultPage(
    await launchDefaultBrowser(cluster, "tab"),
    cluster.urls.volunteer,
    script,
  );
  const tabId = await giveConsent(page);
  await hidePage(page);
  await sleep(10_000);
  await measurePhase("idle, empty", () => sleep(10_000, 0));
  await measurePhase("copying from 2 tabs", async () => {
    await stopProcess(nativeTabs.pop(), "SIGKILL");
    await cluster.waitForHolder(titleId, tabId);
    return page.evaluate(async () => (await navigator.storage.estimate()).usage);
  });
  await Promise.all(nativeTabs.map((child) => stopProcess(child, "SIGKILL")));
  await cluster.waitForTabCount(1);
  await measurePhase("serving 1 download", async () => {
    await cluster.runCommand("download", link, "--output", join(cluster.directory, "output.bin"));
    return FILE_LENGTH;
  });
  await sleep(30_000);
  await measurePhase("idle, afterwards", () => sleep(10_000, 0));
  console.table(rows);
} finally {
  await cluster.stop();
}
