// Measures the repair traffic of a hidden volunteer on a home link, alone and beside a TCP upload.
// Usage: npm run benchmark:home -- [--browser firefox] [--loss-ratio 0.003] [--queue-ms 500] ...
//
// The kernel's token bucket filter is the uplink, and `tun_link` the downlink, delay and loss. The
// peers are native tabs, each limited to the same uplink.

import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Cluster } from "../tests/support/cluster.js";
import {
  giveConsent,
  hidePage,
  launchDefaultBrowser,
  openDefaultPage,
} from "../tests/support/default-browser.js";
import { runProgram, stopProcess } from "../tests/support/fixture.js";
import {
  configureNetwork,
  createNamespace,
  PUBLIC_IP,
  servePages,
  VOLUNTEER_URL,
} from "../tests/support/network.js";
import { getPercentile } from "../tests/support/usage.js";
import { listRecordNames } from "../tests/support/volunteer.js";
import { waitUntil } from "../tests/support/wait.js";
import { createShapedNamespace } from "./shaped-link.js";

const DEFAULTS = {
  browser: "chromium",
  "downlink-mbit-s": "200",
  "uplink-mbit-s": "30",
  "rtt-ms": "75",
  "loss-ratio": "0",
  "queue-ms": "500",
  "duration-s": "20",
  // Three quarters of it are available to the filling phase.
  "file-mb": "1000",
};
const { values: options } = parseArgs({
  options: Object.fromEntries(
    Object.entries(DEFAULTS).map(([name, value]) => [name, { type: "string", default: value }]),
  ),
});

const SOURCE_COUNT = 40;
const DESTINATION_COUNT = 24;

/** Of the sources. That leaves two thirds of the packs with too few replicas. */
const DEPARTURE_COUNT = 12;

/** Time from the start of a phase's traffic to its measurement. */
const WARMUP_S = 10;

/** Returns the namespace of the volunteer's computer. */
async function createHome(cluster) {
  const link = {
    uplink_mbit_s: 1e4,
    downlink_mbit_s: options["downlink-mbit-s"],
    rtt_ms: options["rtt-ms"],
    loss_ratio: options["loss-ratio"],
  };
  const modem = await createShapedNamespace(cluster, 0, link, [
    "--unshaped-peers",
    `--queue-ms=${options["queue-ms"]}`,
  ]);
  const computer = await createNamespace(cluster);
  const uplinkMbitS = options["uplink-mbit-s"];
  await configureNetwork("ip link set outer0 txqueuelen 10000");
  await configureNetwork(
    `echo 1 > /proc/sys/net/ipv4/ip_forward
    ip link add lan up type veth peer name uplink netns ${computer}
    ip address add 10.220.0.129/25 dev lan
    tc qdisc add dev inner0 root tbf rate ${uplinkMbitS}mbit burst ${250 * uplinkMbitS + 3000} latency ${options["queue-ms"]}ms`,
    modem,
  );
  await configureNetwork(
    `ip link set uplink up
    ip address add 10.220.0.130/25 dev uplink
    ip route add default via 10.220.0.129`,
    computer,
  );
  return computer;
}

/** Makes the routers see each native tab in its own network, and so in its own household. */
function spreadPeerAddresses() {
  const addresses = Array.from({ length: 251 }, (_, index) => `${index} : 10.230.${index}.1`);
  return configureNetwork(`nft 'add table ip peers
    add chain ip peers outbound { type nat hook postrouting priority srcnat; }
    add rule ip peers outbound oifname lo ip saddr ${PUBLIC_IP} ip protocol tcp snat to numgen inc mod ${addresses.length} map { ${addresses} }'`);
}

function readInterfaceBytes(namespace) {
  const fields = /uplink:(.*)/
    .exec(readFileSync(`/proc/${namespace}/net/dev`, "utf8"))[1]
    .trim()
    .split(/\s+/);
  return [Number(fields[0]), Number(fields[8])];
}

function sumPackLengths(recordNames) {
  return recordNames.reduce((sum, name) => sum + parseInt(name.split("-")[2]), 0);
}

/** `countPackBytes` returns the bytes of the packs that the volunteer has stored so far. */
async function measurePhase(namespace, countPackBytes = () => 0) {
  await sleep(WARMUP_S * 1000);
  const readCounters = async () => [await countPackBytes(), ...readInterfaceBytes(namespace)];
  const [before, startMs] = [await readCounters(), performance.now()];
  const { stdout } = await configureNetwork(
    `ping -i 0.02 -w ${options["duration-s"]} ${PUBLIC_IP}`,
    namespace,
  );
  const [packs, down, up] = (await readCounters()).map((count, index) =>
    Number((((count - before[index]) * 8e-3) / (performance.now() - startMs)).toFixed(1)),
  );
  const rtts = Array.from(stdout.matchAll(/time=([\d.]+)/g), (match) => Number(match[1]));
  return {
    stored_mbit_s: packs,
    wire_down_mbit_s: down,
    wire_up_mbit_s: up,
    ping_p50_ms: getPercentile(rtts, 0.5),
    ping_p99_ms: getPercentile(rtts, 0.99),
  };
}

/** Returns the rate of one CUBIC connection, which is what most computers use. */
async function measureTcpUpload(namespace) {
  const server = runProgram("iperf3", ["--server", "--one-off", "--bind", PUBLIC_IP]);
  await sleep(500);
  const timing = `--omit ${WARMUP_S} --time ${options["duration-s"]}`;
  const { stdout } = await configureNetwork(
    `iperf3 --client ${PUBLIC_IP} --congestion cubic --json ${timing}`,
    namespace,
  );
  await server;
  return {
    tcp_mbit_s: Number((JSON.parse(stdout).end.sum_received.bits_per_second / 1e6).toFixed(1)),
  };
}

const cluster = await Cluster.start({ extraArguments: ["--listen-ip", PUBLIC_IP] });
const listNames = (prefix, count) =>
  Array.from({ length: count }, (_, index) => `${prefix}${index}`);
const listRecords = (tab) =>
  readdirSync(join(cluster.directory, tab)).filter((name) => name.endsWith(".pack"));
const printPhase = (phase, ...results) =>
  console.log(JSON.stringify(Object.assign({ phase }, ...results)));
const uplinkLimit = `--upload-mbit-s=${options["uplink-mbit-s"]}`;

try {
  const home = await createHome(cluster);
  await spreadPeerAddresses();
  const baseline = Promise.all([measurePhase(home), measureTcpUpload(home)]);
  const sourceNames = listNames("source", SOURCE_COUNT);
  let sources = sourceNames.map((name) => cluster.startNativeTab(name));
  await cluster.waitForTabCount(SOURCE_COUNT);
  const path = join(cluster.directory, "file.bin");
  await writeFile(path, randomBytes(options["file-mb"] * 1e6));
  await cluster.runCommand("upload", "--raw", path);
  await rm(path);
  // The sources become full, so that the browser is the only destination.
  await Promise.all(sources.map((child) => stopProcess(child)));
  sources = sourceNames.map((name) => {
    const quotaMib = Math.ceil(sumPackLengths(listRecords(name)) / 2 ** 20);
    return cluster.startNativeTab(name, `--quota-mib=${quotaMib}`, uplinkLimit);
  });
  printPhase("TCP upload alone", ...(await baseline));

  await servePages(cluster, home);
  const browser = await launchDefaultBrowser(cluster, "tab", options.browser, home);
  const page = await openDefaultPage(browser, VOLUNTEER_URL);
  const countStoredBytes = async () => sumPackLengths(await listRecordNames(page));
  await giveConsent(page);
  await hidePage(page);
  await cluster.waitForTabCount(SOURCE_COUNT + 1);
  await sleep(WARMUP_S * 1000);
  await Promise.all(sources.splice(0, DEPARTURE_COUNT).map((child) => stopProcess(child)));
  printPhase("filling", await measurePhase(home, countStoredBytes));

  const sendingS = 2 * (WARMUP_S + Number(options["duration-s"]));
  const minBytes = (options["uplink-mbit-s"] / 8e-6) * sendingS;
  await waitUntil("the tab has enough to send", async () => (await countStoredBytes()) > minBytes);
  await Promise.all(sources.map((child) => stopProcess(child)));
  await Promise.all(
    sourceNames.map((name) => rm(join(cluster.directory, name), { recursive: true })),
  );
  listNames("destination", DESTINATION_COUNT).forEach((name) => cluster.startNativeTab(name));
  printPhase("sending", await measurePhase(home));
  printPhase(
    "sending beside a TCP upload",
    ...(await Promise.all([measurePhase(home), measureTcpUpload(home)])),
  );
} finally {
  await cluster.stop();
}
