// Times `seek` and `play` behind three emulated home links, with every tab behind one too.
// Usage: tests/isolate node benchmarks/commands.js FILM, of at least 200 s in 2 s segments

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/support/cluster.js";
import { BINARY, runProgram, stopProcess } from "../tests/support/fixture.js";
import { PUBLIC_IP } from "../tests/support/network.js";
import { getPercentile } from "../tests/support/usage.js";
import { createShapedNamespace } from "./shaped-link.js";

const TAB_COUNT = 9;
const SEEK_COUNT = 5;
const LINKS = [
  { downlink_mbit_s: 200, uplink_mbit_s: 30, rtt_ms: 30, loss_ratio: 0 },
  { downlink_mbit_s: 50, uplink_mbit_s: 10, rtt_ms: 45, loss_ratio: 0 },
  { downlink_mbit_s: 20, uplink_mbit_s: 5, rtt_ms: 60, loss_ratio: 0.003 },
];

const cluster = await Cluster.start({ routerCount: 2, extraArguments: ["--listen-ip", PUBLIC_IP] });
const routerOptions = cluster.routerUrls.flatMap((url) => ["--router", url]);
const enterNamespace = (namespace) => ["--net", "--target", String(namespace)];

function startCommand(namespace, ...options) {
  const command = [...enterNamespace(namespace), BINARY, "--json", ...options, ...routerOptions];
  const child = spawn("nsenter", command, { stdio: ["ignore", "pipe", "ignore"] });
  cluster.addCleanup(() => stopProcess(child));
  return child;
}

const readReply = async (child) => JSON.parse((await once(child.stdout, "data"))[0]);

try {
  for (let index = 0; index < TAB_COUNT; index++) {
    const namespace = await createShapedNamespace(cluster, index, LINKS[0]);
    startCommand(namespace, "tab", "--data-dir", join(cluster.directory, `home-${index}`));
  }
  await cluster.waitForTabCount(TAB_COUNT);
  const { link } = await cluster.runCommand("upload", process.argv[2], "--no-renditions");
  const results = {};
  // Descending, so that no earlier read has brought a segment into a router's cache.
  let segment = 98;
  for (const [index, shape] of LINKS.entries()) {
    const namespace = await createShapedNamespace(cluster, TAB_COUNT + index, shape);
    const samples = {};
    const measure = async (name, operation) => {
      const startMs = performance.now();
      const result = await operation();
      (samples[name] ??= []).push(performance.now() - startMs);
      return result;
    };
    for (let count = 0; count < SEEK_COUNT; count++) {
      const options = ["--time", 2 * (segment -= 2), "-o", join(cluster.directory, "clip.mp4")];
      const reply = await measure("seek", () =>
        readReply(startCommand(namespace, "seek", link, ...options)),
      );
      (samples.open ??= []).push(reply.open_ms);
    }
    const urls = await measure("play start", () =>
      readReply(startCommand(namespace, "play", link)),
    );
    for (const [name, base, extension] of [
      ["HLS seek", urls.url, "ts"],
      ["DASH seek", urls.dash_url, "m4s"],
    ]) {
      for (let count = 0; count < SEEK_COUNT; count++) {
        segment -= 2;
        // Players that are built on ffmpeg request the audio after the video has arrived.
        const requests = [0, 1].flatMap((track) => [
          "-o",
          "/dev/null",
          new URL(`${track}-${segment}.${extension}`, base).href,
        ]);
        await measure(name, () =>
          runProgram("nsenter", [
            ...enterNamespace(namespace),
            "curl",
            "-sf",
            "--noproxy",
            "*",
            ...requests,
          ]),
        );
        await sleep(1000);
      }
    }
    const medians = Object.entries(samples).map(([name, values]) => [
      name,
      Math.round(getPercentile(values, 0.5)),
    ]);
    results[`${shape.downlink_mbit_s} Mbit/s`] = Object.fromEntries(medians);
  }
  console.table(results);
} finally {
  await cluster.stop();
}
