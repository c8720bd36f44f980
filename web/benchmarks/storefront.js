// Viewers of a feature film load its page, pay and get their links, through the packaged nginx site with TLS.
// Usage: POSTGRES_FSYNC=on scripts/with-postgres node web/benchmarks/storefront.js [--OPTION VALUE]...
//
// It needs `cargo build --release --example storefront_load`. Without `with-postgres`, pass `--instances 1`.

import assert from "node:assert/strict";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { basename, dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Cluster } from "../tests/support/cluster.js";
import { BINARY, runProgram } from "../tests/support/fixture.js";
import { getPercentile, readProcess } from "../tests/support/usage.js";
import {
  DATABASE_URL,
  scheduleShowing,
  startInstances,
  startProxy,
  WEBHOOK_KEY,
} from "./instances.js";

const LANGUAGES = "en fr de es it pt nl pl sv ja".split(" ");

const defaults = {
  viewers: "30000",
  instances: "3",
  "duration-s": "60",
  /** The numbers of nginx's workers and of the processes that run the viewers. */
  workers: "4",
  generators: "4",
  /** With a number, the viewers buy tickets, and then wait for the release key. */
  seats: "none",
  /** Half way, `instance` kills one, and `database` restarts PostgreSQL. */
  fault: "none",
};
const options = parseArgs({
  options: Object.fromEntries(
    Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]),
  ),
}).values;

/** Two hours of a tiny picture, which gives the revision as many segments as a real film's. */
async function uploadFeature(cluster) {
  const [clipPath, filmPath, cuesPath] = ["clip.mp4", "film.mp4", "cues.srt"].map((name) =>
    join(cluster.directory, name),
  );
  const inputs = "-f lavfi -i testsrc2=s=64x36:r=8:d=60 -f lavfi -i sine=d=60:r=8000";
  const encoding =
    "-c:v libx264 -preset ultrafast -g 16 -sc_threshold 0 -pix_fmt yuv420p -c:a aac -b:a 8k";
  await runProgram("ffmpeg", [...`${inputs} ${encoding}`.split(" "), clipPath]);
  await runProgram("ffmpeg", ["-stream_loop", "119", "-i", clipPath, "-c", "copy", filmPath]);
  writeFileSync(cuesPath, "1\n00:00:01,000 --> 00:00:02,000\nText\n");
  const subtitles = LANGUAGES.flatMap((language) => ["--subtitle", `${language}=${cuesPath}`]);
  return (await cluster.runCommand("upload", filmPath, ...subtitles)).title_id;
}

/** Returns the CPU seconds of the process `pid` and its descendants, by program and subcommand. */
function measureCpuS(pid, totals = {}) {
  const { commandLine = "", cpuS = 0 } = readProcess(pid) ?? {};
  const [program, subcommand] = commandLine.split(/[\0:]/);
  const name = program === BINARY ? subcommand : basename(program);
  totals[name] = (totals[name] ?? 0) + cpuS;
  const path = `/proc/${pid}/task/${pid}/children`;
  const children = existsSync(path) ? readFileSync(path, "utf8").split(" ") : [];
  children.filter(Boolean).forEach((child) => measureCpuS(child, totals));
  return totals;
}

/** Returns the CPU seconds of all programs, and PostgreSQL's counters. */
async function readCounters() {
  const counters = measureCpuS(process.pid);
  if (DATABASE_URL !== undefined) {
    const [row] = await queryRows(
      `SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1), xact_commit, xact_rollback, wal_sync
        FROM pg_stat_database, pg_stat_wal WHERE datname = current_database()`,
    );
    const [pid, commits, rollbacks, flushes] = row.split("|").map(Number);
    Object.assign(measureCpuS(pid, counters), { commits, rollbacks, flushes });
  }
  return counters;
}

function countProxyErrors(cluster) {
  const log = readFileSync(join(cluster.directory, "error.log"), "utf8");
  const counts = {};
  for (const [, cause] of log.matchAll(/: \*\d+ ([^,\n]+)/g)) {
    const name = cause.replaceAll(/\d{4,}/g, "N");
    counts[name] = (counts[name] ?? 0) + 1;
  }
  return counts;
}

function sumCounts(summaries, field) {
  const totals = {};
  for (const [name, count] of summaries.flatMap((summary) => Object.entries(summary[field]))) {
    totals[name] = (totals[name] ?? 0) + count;
  }
  return totals;
}

async function queryRows(sql) {
  const { stdout } = await runProgram("psql", [DATABASE_URL, "-XAtc", sql], {
    maxBuffer: Infinity,
  });
  return stdout.split("\n").filter(Boolean);
}

async function checkDatabase(summaries) {
  const confirmed = summaries.flatMap((summary) => summary.confirmed_orders).sort();
  const settled = await queryRows(
    "SELECT id FROM orders WHERE (rental_id IS NULL) != (refund_reason IS NULL) ORDER BY id",
  );
  assert.deepEqual(
    settled,
    confirmed,
    "each confirmed payment has either a rental or a due refund",
  );
  const [rentalCount, soldCount, linkCount] = [
    Number(await queryRows("SELECT count(*) FROM rentals")),
    Number(await queryRows("SELECT count(DISTINCT rental_id) FROM seats")),
    sumCounts(summaries, "outcomes").link,
  ];
  assert.equal(rentalCount, linkCount);
  assert.ok(
    options.seats === "none" || (soldCount === rentalCount && soldCount <= Number(options.seats)),
  );
}

const cluster = await Cluster.start({ routerCount: 3, tabCount: 3 });
try {
  const titleId = await uploadFeature(cluster);
  const instances = await startInstances(cluster, Number(options.instances));
  const proxy = await startProxy(cluster, instances, {
    host: "127.0.0.1",
    hasTls: true,
    workerCount: options.workers,
  });
  const [startS, durationS] = [Math.ceil(Date.now() / 1000) + 5, Number(options["duration-s"])];
  const offers = ["--offer", "film=3.50", "--offer", "chapters=1", "--offer", "subtitles=free"];
  await (options.seats === "none"
    ? cluster.runCommand("publish", titleId, ...offers)
    : scheduleShowing(
        cluster,
        titleId,
        startS + durationS + 20,
        ...offers,
        "--seats",
        options.seats,
      ));
  const runGenerator = async (_, index) => {
    const command = [
      ...[`https://127.0.0.1:${proxy.port}`, titleId, "--certificate", proxy.certificatePath],
      ...["--webhook-key", WEBHOOK_KEY, "--viewer-count", options.viewers / options.generators],
      ...["--start-s", startS, "--duration-s", durationS, "--process-index", index],
    ];
    const program = join(dirname(BINARY), "examples/storefront_load");
    return JSON.parse(
      (await runProgram(program, command.map(String), { maxBuffer: Infinity })).stdout,
    );
  };
  const generators = Promise.all(Array.from({ length: options.generators }, runGenerator));
  const initialCounters = await readCounters();
  await sleep(1000 * (startS + durationS / 2) - Date.now());
  if (options.fault === "instance") {
    instances.at(-1).child.kill("SIGKILL");
  } else if (options.fault === "database") {
    const [program, ...control] = process.env.BLINDCAST_TEST_PG_CTL.split(" ");
    await runProgram(program, [...control, "restart", "--mode=immediate"]);
  }
  await sleep(1000 * (startS + durationS - 0.2) - Date.now());
  const finalCounters = await readCounters();
  const summaries = await generators;
  const summarizeStep = (step) => {
    const values = summaries.flatMap((summary) => summary.latencies_ms[step] ?? []);
    return [
      step,
      [
        values.length,
        ...[0.5, 0.99, 1].map((ratio) => Math.round(getPercentile(values, ratio))),
      ].join(" "),
    ];
  };
  const steps = new Set(summaries.flatMap((summary) => Object.keys(summary.latencies_ms)));
  const report = {
    options,
    count_p50_p99_max_ms: Object.fromEntries([...steps].map(summarizeStep)),
    outcomes: sumCounts(summaries, "outcomes"),
    retries: sumCounts(summaries, "retries"),
    nginx_errors: countProxyErrors(cluster),
    // A fault resets the counters of the processes that it ends.
    cpu_ms_and_counts_per_viewer: Object.fromEntries(
      Object.entries(finalCounters).map(([name, value]) => {
        const scale = ["commits", "rollbacks", "flushes"].includes(name) ? 1 : 1000;
        const total = value - (initialCounters[name] ?? 0);
        return [name, Number(((scale * total) / options.viewers).toFixed(2))];
      }),
    ),
    load_average: loadavg()[0],
  };
  console.log(JSON.stringify(report, null, 2));
  if (DATABASE_URL !== undefined) {
    await checkDatabase(summaries);
  }
} finally {
  await cluster.stop();
}
