// Prints each load's percentiles. Usage: node summarize.js FILE..., which have the viewers' output.

import { readFile } from "node:fs/promises";

import { getPercentile } from "../../tests/support/usage.js";

const MAX_SEEK_MS = 2000;

/** The last four count from the start of the read. */
const MEASURES = {
  latency_ms: (viewer) => viewer.latency_ms,
  first_frame_ms: (viewer) => viewer.first_frame_ms,
  before_read_ms: (viewer) => viewer.latency_ms - viewer.read_ms,
  located_ms: (viewer) => viewer.report.located_ms,
  connected_ms: (viewer) => viewer.report.connected_ms,
  first_slice_ms: (viewer) => viewer.report.first_slice_ms,
  read_ms: (viewer) => viewer.read_ms,
};

function formatPercentiles(values) {
  const ratios = values.length > 0 ? [0.5, 0.9, 0.99, 1] : [];
  return ratios.map((ratio) => Math.round(getPercentile(values, ratio))).join(" / ");
}

function summarizeLoad(viewers) {
  const completed = viewers.filter(({ error }) => error === undefined);
  const sumValues = (getValue) => completed.reduce((sum, viewer) => sum + getValue(viewer), 0);
  const relayedBytes = sumValues(({ report }) => report.relayed_bytes);
  const directBytes = sumValues(({ report }) => report.direct_bytes);
  const percentiles = Object.entries(MEASURES).map(([name, getValue]) => [
    `${name}_p50_p90_p99_max`,
    formatPercentiles(completed.map(getValue).filter(Number.isFinite)),
  ]);
  return {
    count: viewers.length,
    error_count: viewers.length - completed.length,
    over_2s_count: completed.filter((viewer) => viewer.latency_ms > MAX_SEEK_MS).length,
    ...Object.fromEntries(percentiles),
    relayed_ratio: relayedBytes / (relayedBytes + directBytes),
    stall_ratio: sumValues((viewer) => viewer.stalled_s) / sumValues((viewer) => viewer.played_s),
  };
}

const texts = await Promise.all(process.argv.slice(2).map((path) => readFile(path, "utf8")));
const lines = texts.flatMap((text) => text.split("\n")).filter((line) => line.startsWith("{"));
const viewers = lines.map((line) => JSON.parse(line));
for (const load of [...new Set(viewers.map((viewer) => viewer.load))].sort()) {
  console.log({ load, ...summarizeLoad(viewers.filter((viewer) => viewer.load === load)) });
}
