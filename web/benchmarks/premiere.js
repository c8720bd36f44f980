// The time from a premiere's start to its first frame, in Chromiums on the links of `scenarios/internet.toml`.
// One of two storefront instances is killed 200 ms before the start.
// Usage: scripts/with-postgres npm --prefix web run benchmark:premiere [BROWSER_COUNT]
//
// It needs `cargo build --release --example tun_link`. nginx runs without TLS, because the routers have none.

import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { CHROMIUM, launchProfile, openPage } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import { generateFilm } from "../tests/support/film.js";
import { getNamespaceLaunchOptions, PUBLIC_IP } from "../tests/support/network.js";
import { scheduleShowing, startInstances, startProxy } from "./instances.js";
import { createShapedNamespace } from "./shaped-link.js";

const BROWSER_COUNT = Number(process.argv[2] ?? 20);
const WAIT_S = 30;

/** `end` is the cumulative share of the viewers. */
const LINKS = [
  { end: 0.25, uplink_mbit_s: 100, downlink_mbit_s: 500, rtt_ms: 20, loss_ratio: 0 },
  { end: 0.7, uplink_mbit_s: 30, downlink_mbit_s: 200, rtt_ms: 30, loss_ratio: 0 },
  { end: 0.95, uplink_mbit_s: 10, downlink_mbit_s: 50, rtt_ms: 45, loss_ratio: 0.0005 },
  { end: 1, uplink_mbit_s: 15, downlink_mbit_s: 100, rtt_ms: 45, loss_ratio: 0 },
];

async function buyTicket(cluster, url, index) {
  const link = LINKS.find(({ end }) => (index + 0.5) / BROWSER_COUNT < end);
  const namespace = await createShapedNamespace(cluster, index, link);
  const args = [`--host-resolver-rules=MAP films.localhost ${PUBLIC_IP}`];
  const context = await launchProfile(cluster, index, {
    ...getNamespaceLaunchOptions(CHROMIUM, namespace),
    args,
  });
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Get a ticket" }).click();
  await page.getByText("Ticket for").waitFor();
  return page;
}

async function watchStart(page, startS) {
  await page.getByRole("link", { name: "Enter the waiting room" }).click();
  await page.getByRole("button", { name: "Take your seat" }).click();
  return page.evaluate(async (startS) => {
    const video = document.querySelector("video");
    const eventsMs = {};
    for (const type of ["loadstart", "loadedmetadata", "loadeddata", "playing"]) {
      video.addEventListener(type, () => (eventsMs[`${type}Ms`] ??= Date.now() - 1000 * startS));
    }
    await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
    const firstFrameMs = Date.now() - 1000 * startS;
    const entry = performance
      .getEntriesByType("resource")
      .findLast(({ name }) => name.includes("/releases/"));
    await new Promise((resolve) => setTimeout(resolve, 10_000));
    const keyMs = Math.round(performance.timeOrigin + entry.responseEnd - 1000 * startS);
    return {
      keyMs,
      ...eventsMs,
      firstFrameMs,
      driftMs: Math.round(Date.now() - 1000 * (startS + video.currentTime)),
    };
  }, startS);
}

const cluster = await Cluster.start({
  routerCount: 3,
  tabCount: 6,
  extraArguments: ["--listen-ip", PUBLIC_IP],
});
try {
  const { title_id: titleId } = await cluster.runCommand(
    "upload",
    await generateFilm(cluster.directory),
  );
  const instances = await startInstances(cluster, 2);
  const proxy = await startProxy(cluster, instances, {
    host: PUBLIC_IP,
    hasTls: false,
    workerCount: 1,
  });
  const getTimeS = () => Math.ceil(Date.now() / 1000);
  await scheduleShowing(cluster, titleId, getTimeS() + 3600, "--offer", "film=free");
  const pages = [];
  for (let index = 0; index < BROWSER_COUNT; index++) {
    pages.push(
      await buyTicket(cluster, `http://films.localhost:${proxy.port}/?title=${titleId}`, index),
    );
  }
  const startS = getTimeS() + WAIT_S;
  await scheduleShowing(cluster, titleId, startS);
  const pending = Promise.all(pages.map((page) => watchStart(page, startS)));
  await sleep(1000 * startS - 200 - Date.now());
  instances[1].child.kill("SIGKILL");
  const results = await pending;
  for (const field of Object.keys(results[0])) {
    console.log(
      field,
      ...results.map((result) => result[field]).sort((first, second) => first - second),
    );
  }
  console.log("load average", loadavg()[0]);
} finally {
  await cluster.stop();
}
