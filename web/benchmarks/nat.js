// Repeats a run of `blindcast bench` with a Chromium for each tab and each viewer.
// Usage: blindcast bench scenarios/nat-audience.toml --data-dir DIRECTORY --report DIRECTORY/report.json
//        npm run benchmark:nat -- DIRECTORY
//
// Each browser has its own access link and kernel NAT, and the kinds of NAT alternate. The exit
// status is 1 if the pairs that connect are not those that `bench` and `sim` assume.

import { randomUUID } from "node:crypto";
import { mkdtemp, readFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import {
  getText,
  giveConsent,
  hidePage,
  launchDefaultBrowser,
  openDefaultPage,
} from "../tests/support/default-browser.js";
import { Deployment } from "../tests/support/deployment.js";
import { FRAME_RATE, generateFilm } from "../tests/support/film.js";
import {
  configureNetwork,
  createNat,
  PLAYER_URL,
  PUBLIC_IP,
  servePages,
  VOLUNTEER_URL,
} from "../tests/support/network.js";
import { seekTo, waitForPlayback } from "../tests/support/player.js";
import { getPercentile } from "../tests/support/usage.js";
import { createShapedNamespace } from "./shaped-link.js";

const NAT_KINDS = ["Open", "Restricted", "Symmetric"];

const canConnect = (kinds) => kinds.includes("Open") || !kinds.includes("Symmetric");

/** An initialization script that lists the page's connection attempts and its completed seeks. */
function recordMeasurements() {
  Object.assign(window, { attempts: [], seeks: [] });
  window.RTCPeerConnection = class extends RTCPeerConnection {
    #attempt = { remoteCandidates: "", isConnected: false };

    setRemoteDescription(description) {
      this.#attempt.remoteCandidates += description.sdp;
      window.attempts.push(...(description.type === "answer" ? [this.#attempt] : []));
      this.addEventListener("connectionstatechange", () => {
        this.#attempt.isConnected ||= this.connectionState === "connected";
      });
      return super.setRemoteDescription(description);
    }

    addIceCandidate(options) {
      this.#attempt.remoteCandidates += options.candidate;
      return super.addIceCandidate(options);
    }
  };
  new PerformanceObserver((entries) => {
    for (const { detail, duration } of entries.getEntriesByName("seek-to-verified-segment")) {
      window.seeks.push({ ...detail, verified_ms: duration });
    }
  }).observe({ type: "measure" });
}

async function readBenchFile(name) {
  const path = resolve(process.env.INIT_CWD ?? ".", process.argv[2], name);
  return JSON.parse(await readFile(path, "utf8"));
}

async function createHome(deployment, index, link) {
  const kind = NAT_KINDS[index % NAT_KINDS.length];
  const modem = await createShapedNamespace(deployment, index, link, ["--unshaped-peers"]);
  const { host, publicIp } = await createNat(deployment, index, kind, modem);
  await configureNetwork(`ip route add ${publicIp} dev outer${index} src ${PUBLIC_IP}`);
  // Most computers use CUBIC, whatever the default of this one is.
  await configureNetwork(`ip route change default via 192.168.${index}.1 congctl cubic`, host);
  await servePages(deployment, host);
  const browser = await launchDefaultBrowser(deployment, index, "chromium", host);
  return { kind, publicIp, browser };
}

async function uploadTitle(deployment, catalog) {
  const path = await generateFilm(await mkdtemp(join(deployment.directory, "film")), {
    name: randomUUID(),
    chapterTitles: ["One"],
    chapterDurationS: catalog.title_duration_s,
    // Noise fills the bit rate, and small frames leave the cores to the transfers.
    source: `testsrc2=size=160x90:rate=${FRAME_RATE},noise=alls=80:allf=t`,
    videoKbitS: 1000 * catalog.video_mbit_s,
  });
  const { link } = await deployment.runCommand("upload", path, "--no-renditions");
  return `${PLAYER_URL}#${link.split("#")[1]}`;
}

/** Seeks at a fixed interval. The player reports no seek to a buffered position. */
async function runViewer(page, index, { loads: [load], catalog }) {
  await page.evaluate(() => (window.seeks = []));
  await sleep((1000 * index) / load.seeks_per_s);
  const intervalS = load.viewer_count / load.seeks_per_s;
  for (let elapsedS = 0; elapsedS < load.duration_s; elapsedS += intervalS) {
    const timeS = Math.floor(Math.random() * (catalog.title_duration_s - load.buffer_s));
    await Promise.all([
      seekTo(page, timeS - (timeS % catalog.segment_duration_s)),
      sleep(1000 * intervalS),
    ]);
  }
  return page.evaluate(() => window.seeks);
}

async function countAttempts(homes) {
  const rows = {};
  for (const kinds of NAT_KINDS.flatMap((left) => NAT_KINDS.map((right) => [left, right].sort()))) {
    rows[kinds] = { is_expected: canConnect(kinds), attempt_count: 0, connected_count: 0 };
  }
  for (const { kind, page } of homes) {
    for (const { remoteCandidates, isConnected } of await page.evaluate(() => window.attempts)) {
      // The test of a NAT's filter withholds the address, and is not counted.
      const remote = homes.find(({ publicIp }) => remoteCandidates.includes(` ${publicIp} `));
      if (remote !== undefined) {
        const kinds = [kind, remote.kind].sort();
        rows[kinds].attempt_count += 1;
        rows[kinds].connected_count += Number(isConnected);
      }
    }
  }
  return rows;
}

function printLatencies(seeks, report) {
  const createRow = (name, quantile, benchMs) => {
    const values = seeks.flatMap((seek) => seek[`${name}_ms`] ?? []);
    const chromiumMs = Math.round(getPercentile(values, quantile));
    const ratio = Number((chromiumMs / benchMs).toFixed(2));
    return { name, quantile, chromium_ms: chromiumMs, bench_ms: Math.round(benchMs), ratio };
  };
  console.log(`${seeks.length} seeks in Chromium, and ${report.count} in bench`);
  console.table([
    ...["located", "first_slice"].map((name) => createRow(name, 0.5, report.phases_ms[name].p50)),
    createRow("verified", 0.5, report.p50_ms),
    createRow("verified", 0.9, report.p90_ms),
  ]);
}

const deployment = new Deployment();
try {
  const [{ scenario }, report] = await Promise.all(["run.json", "report.json"].map(readBenchFile));
  const { routers, tabs, links, catalog, loads } = scenario;
  await configureNetwork("echo 1 > /proc/sys/net/ipv4/ip_forward");
  await deployment.startRouters({
    routerCount: routers.count,
    host: PUBLIC_IP,
    settings: `uplink_mbit_s = ${routers.uplink_mbit_s}`,
  });
  process.setMaxListeners(0);
  const homes = await Promise.all(
    Array.from({ length: tabs.count + loads[0].viewer_count }, (_, index) =>
      createHome(deployment, index, links[0]),
    ),
  );
  const [volunteers, viewers] = [homes.slice(0, tabs.count), homes.slice(tabs.count)];
  await Promise.all(
    volunteers.map(async (home) => {
      home.page = await openDefaultPage(home.browser, VOLUNTEER_URL, recordMeasurements);
      await giveConsent(home.page);
      await hidePage(home.page);
    }),
  );
  const urls = await Promise.all(
    Array.from({ length: catalog.title_count }, () => uploadTitle(deployment, catalog)),
  );
  console.error("The titles are saved");
  await Promise.all(
    viewers.map(async (home, index) => {
      home.page = await openDefaultPage(
        home.browser,
        urls[index % urls.length],
        recordMeasurements,
      );
      await home.page.locator("#overlay-action:not([hidden])").click();
      await waitForPlayback(home.page, 5);
    }),
  );
  const seeks = await Promise.all(
    viewers.map(({ page }, index) => runViewer(page, index, scenario)),
  );
  printLatencies(seeks.flat(), report.seek);
  const texts = await Promise.all(volunteers.map(({ page }) => getText(page, "network")));
  const correctCount = texts.filter((text, index) => text.startsWith(homes[index].kind)).length;
  console.log(`${correctCount} of ${tabs.count} volunteers classified their NAT correctly`);
  const rows = await countAttempts(homes);
  console.table(rows);
  const isWrong = (row) => row.is_expected !== row.connected_count > 0;
  process.exitCode = Number(Object.values(rows).some(isWrong));
} catch (error) {
  console.error(JSON.stringify(await deployment.runCommand("status").catch(String)));
  throw error;
} finally {
  await deployment.stop();
}
