// Runs `blindcast bench` with one Chromium per link class among its native viewers.
// Usage: npm run benchmark:viewers -- SCENARIO_FILE [BENCH_OPTION]...
//
// LINK_INDEX restricts the browsers to one link class, for a machine that four would saturate.
//
// Generated titles are not playable, so the player's worker reads and verifies without a video.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { build } from "esbuild";

import { openPage } from "../tests/support/browser.js";
import { BINARY, Fixture, runProgram } from "../tests/support/fixture.js";
import { launchInNamespace, PLAYER_URL, PUBLIC_IP, servePages } from "../tests/support/network.js";
import { summarizeLatencies } from "../tests/support/usage.js";
import { createShapedNamespace } from "./shaped-link.js";

/** A document in the player's directory that runs no script and renders no frames. */
const BLANK_PAGE_URL = `${PLAYER_URL}style.css`;

const SETUP_TIMEOUT_MS = 600_000;
const PHASES = ["located_ms", "connected_ms", "first_slice_ms", "completed_ms"];

/** The viewers of one browser share a link, so they seek in turn. */
const SEEK_INTERVAL_S = 1.25;
const VIEWERS_PER_LOAD = 12;

async function launchBrowser(fixture, index, link) {
  const namespace = await createShapedNamespace(fixture, index, link);
  await servePages(fixture, namespace);
  const context = await launchInNamespace(fixture, index, namespace);
  const contents =
    'export * from "../player/session"; export * from "../player/launch"; export { transfer } from "comlink";';
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: import.meta.dirname },
    bundle: true,
    format: "esm",
    write: false,
    outdir: ".",
    assetNames: "[name]",
    loader: { ".wasm": "file" },
  });
  const body = outputFiles.find(({ path }) => path.endsWith(".js")).text;
  await context.route("**/session.js", (route) =>
    route.fulfill({ body, contentType: "text/javascript" }),
  );
  return context;
}

/** Returns the seeks of one browser. Each has a viewer page, which opens its title beforehand. */
function planSeeks({ duration_s: durationS, loads, catalog }) {
  const seeks = [];
  for (let timeS = SEEK_INTERVAL_S; timeS < durationS; timeS += SEEK_INTERVAL_S) {
    const isActive = (load) =>
      load.start_s <= timeS && timeS < load.start_s + (load.window_s ?? load.duration_s ?? 0);
    const loadIndex = loads.findLastIndex(isActive);
    const load = loads[loadIndex];
    const turn = seeks.filter((seek) => seek.loadIndex === loadIndex).length;
    if (load?.kind === "seek" || (load?.kind === "premiere" && turn < VIEWERS_PER_LOAD)) {
      const viewer = turn % VIEWERS_PER_LOAD;
      const titleIndex = load.title_index ?? viewer % catalog.title_count;
      const positionS = (load.position_ratio ?? Math.random()) * catalog.title_duration_s;
      seeks.push({ timeS, loadIndex, viewerName: `${loadIndex}-${viewer}`, titleIndex, positionS });
    }
  }
  return seeks;
}

async function openViewer({ link, mode }) {
  const { launchWorker, Session, transfer } = await import(new URL("session.js", location.href));
  window.transfer = transfer;
  const worker = launchWorker(await (await fetch("worker.js")).text());
  window.session = new Session((message) => reportError(new Error(message)), worker);
  window.session.setMode(mode);
  window.film = await window.session.open(link);
}

async function runSeek({ positionS }) {
  const viewer = await window.session.viewer;
  const startMs = performance.now();
  const { port1: port, port2: workerPort } = new MessageChannel();
  const options = {
    start_s: positionS,
    end_s: window.film.duration_s,
    is_preview: false,
    rewrites_preroll: false,
  };
  await viewer.startStream(options, window.transfer(workerPort, [workerPort]));
  const { report } = await new Promise((resolve) => {
    port.onmessage = ({ data }) => (data.report || data.error) && resolve(data);
  });
  void viewer.stopStream();
  return { latencyMs: report === undefined ? Infinity : performance.now() - startMs, report };
}

async function runBrowser(fixture, child, scenario, link, index) {
  const context = await launchBrowser(fixture, index, link);
  const seeks = planSeeks(scenario);
  const viewers = new Map();
  for (const { viewerName, titleIndex } of seeks) {
    if (!viewers.has(viewerName)) {
      viewers.set(viewerName, { page: await openPage(context, BLANK_PAGE_URL), titleIndex });
    }
  }
  const links = await fixture.waitForFile("run/links.json", child, SETUP_TIMEOUT_MS);
  const mode = link.relay_only ? "relay" : "direct";
  await Promise.all(
    [...viewers.values()].map(({ page, titleIndex }) =>
      page.evaluate(openViewer, { link: links[titleIndex], mode }),
    ),
  );
  const startMs = (await fixture.waitForFile("run/start.json", child, SETUP_TIMEOUT_MS)) / 1000;
  const runScheduledSeek = async (seek) => {
    await sleep(startMs + seek.timeS * 1000 - Date.now());
    const { page } = viewers.get(seek.viewerName);
    return { ...seek, linkIndex: index, ...(await page.evaluate(runSeek, seek)) };
  };
  // Titles must be open for a few seconds before a seek, as those of the native viewers are.
  const isInTime = (seek) => startMs + seek.timeS * 1000 > Date.now() + 3000;
  const results = await Promise.all(seeks.filter(isInTime).map(runScheduledSeek));
  await context.close();
  return results;
}

function summarizePhase(seeks, phase) {
  return summarizeLatencies(seeks.flatMap((seek) => seek.report?.[phase] ?? []));
}

function printComparison(results, report) {
  const rows = [];
  report.loads.forEach((load, loadIndex) => {
    load.seek?.by_link.forEach((native, linkIndex) => {
      const seeks = results.filter(
        (seek) => seek.loadIndex === loadIndex && seek.linkIndex === linkIndex,
      );
      const { count, p50, max } = summarizeLatencies(seeks.map((seek) => seek.latencyMs));
      const sumBytes = (name) => seeks.reduce((sum, seek) => sum + (seek.report?.[name] ?? 0), 0);
      const relayedBytes = sumBytes("relayed_bytes");
      rows.push({
        load: loadIndex,
        link: linkIndex,
        count,
        phases_p50_ms: PHASES.map((phase) => summarizePhase(seeks, phase).p50).join(" "),
        p50_ms: p50,
        max_ms: max,
        relayed: Number((relayedBytes / (relayedBytes + sumBytes("direct_bytes"))).toFixed(2)),
        native_p50_ms: Math.round(native.p50_ms),
        native_p99_ms: Math.round(native.p99_ms),
        p50_ratio: Number((p50 / native.p50_ms).toFixed(2)),
      });
    });
  });
  console.table(rows.filter(({ count }) => count > 0));
  PHASES.forEach((phase) => console.log(phase, summarizePhase(results, phase)));
  console.log("Native phases:", JSON.stringify(report.seek.phases_ms));
  console.log("Chromium, all seeks:", summarizeLatencies(results.map((seek) => seek.latencyMs)));
}

const [scenarioPath, ...benchOptions] = process.argv.slice(2);
const fixture = new Fixture();
try {
  const [historyPath, reportPath] = ["history", "report.json"].map((name) =>
    join(fixture.directory, name),
  );
  const child = fixture.spawnCommand(
    ...["bench", resolve(process.env.INIT_CWD ?? ".", scenarioPath), ...benchOptions],
    ...["--machines", `${PUBLIC_IP}:7000`, "--history", historyPath],
    ...["--data-dir", join(fixture.directory, "run")],
  );
  const exit = once(child, "exit");
  const { scenario, router_addresses: addresses } = await fixture.waitForFile(
    "run/run.json",
    child,
  );
  fixture.routerUrls = addresses.map(({ host, port }) => `ws://${host}:${port}`);
  const results = await Promise.all(
    scenario.links.map((link, index) =>
      index === Number(process.env.LINK_INDEX ?? index)
        ? runBrowser(fixture, child, scenario, link, index)
        : [],
    ),
  );
  await exit;
  await runProgram(BINARY, ["bench", "merge", historyPath, "--report", reportPath]);
  printComparison(results.flat(), JSON.parse(await readFile(reportPath, "utf8")));
} finally {
  await fixture.stop();
}
