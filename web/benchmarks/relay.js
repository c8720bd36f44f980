// Measures a router's CPU time per relayed gigabit, with TLS on both sides and two cores.
// Usage: npm run benchmark:relay

import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/support/cluster.js";
import { runProgram, stopProcess } from "../tests/support/fixture.js";
import { readProcess } from "../tests/support/usage.js";

const [TAB_COUNT, VIEWER_COUNT, RUN_COUNT, FILE_LENGTH] = [12, 6, 3, 100e6];

const cluster = await Cluster.start({ routerCount: 1 });
const getPath = (name) => join(cluster.directory, name);

async function switchToTls(path, prefix, suffix) {
  const text = (await readFile(path, "utf8")).replaceAll("ws://", "wss://");
  await writeFile(path, [prefix, text, suffix].join("\n"));
}

try {
  const [certificate, key] = ["certificate.pem", "key.pem"].map(getPath);
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=router -out ${certificate} -keyout ${key}
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE`;
  await runProgram("openssl", request.split(/\s+/));
  const [{ pid, command }] = cluster.routers;
  const tls = `[tls]\ncertificate_file = "${certificate}"\nprivate_key_file = "${key}"`;
  await switchToTls(
    command.at(-1),
    `trusted_certificates_file = "${certificate}"\nuplink_mbit_s = 10000`,
    tls,
  );
  await switchToTls(getPath("client.toml"), `trusted_certificates = "${certificate}"`, "");
  process.kill(pid, "SIGKILL");
  await sleep(1000);
  const router = spawn("taskset", ["--cpu-list", "0,1", ...command], { stdio: "ignore" });
  cluster.addCleanup(() => stopProcess(router, "SIGKILL"));
  cluster.routerUrls = cluster.routerUrls.map((url) => url.replace("ws:", "wss:"));
  for (let index = 0; index < TAB_COUNT; index++) {
    cluster.startNativeTab(`tab${index}`, "--ca-file", certificate);
  }
  await cluster.waitForTabCount(TAB_COUNT);
  const links = [];
  while (links.length < VIEWER_COUNT) {
    await writeFile(getPath("file.bin"), randomBytes(FILE_LENGTH));
    links.push((await cluster.runCommand("upload", "--raw", getPath("file.bin"))).link);
  }
  for (let run = 0; run < RUN_COUNT; run++) {
    const [startMs, startCpuS] = [performance.now(), readProcess(router.pid).cpuS];
    const downloadLink = (link, index) =>
      cluster.runCommand(
        "download",
        link,
        "--relay-only",
        "--output",
        getPath(`${run}-${index}.bin`),
      );
    await Promise.all(links.map(downloadLink));
    const gigabits = VIEWER_COUNT * FILE_LENGTH * 8e-9;
    const rate = gigabits / ((performance.now() - startMs) / 1000);
    const coreCount = (readProcess(router.pid).cpuS - startCpuS) / gigabits;
    console.log(`${rate.toFixed(2)} Gbit/s, ${coreCount.toFixed(2)} cores per Gbit/s`);
  }
} finally {
  await cluster.stop();
}
