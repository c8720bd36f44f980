// The time series charts.

import uPlot from "uplot";

import { createElement } from "../shared/dom";
import { formatBytes } from "../shared/format";
import { formatCount, formatSignedBytes } from "./format";
import type { Point } from "./overview";

const CHART_HEIGHT_PX = 190;
/** Seconds that the time axis spans at least, so that the first points do not fill it. */
const MIN_TIME_SPAN_S = 120;

interface SeriesDefinition {
  label: string;
  /** Suffix of a --color-* property. */
  color: "ok" | "warning" | "danger" | "info";
  getValue: (point: Point) => number | null | undefined;
}

interface ChartDefinition {
  title: string;
  description: string;
  formatValue: (value: number) => string;
  series: SeriesDefinition[];
}

function defineHolderSeries(
  label: string,
  color: SeriesDefinition["color"],
  holderCount: 0 | 1 | 2,
): SeriesDefinition {
  return {
    label,
    color,
    getValue: (point) => point.gauges?.health.pack_counts_by_replica_count[holderCount],
  };
}

const CHARTS: ChartDefinition[] = [
  {
    title: "Tabs",
    description: "Volunteers' tabs that are online.",
    formatValue: formatCount,
    series: [
      { label: "Counted", color: "ok", getValue: (point) => point.gauges?.tabs.counted_count },
      {
        label: "Relay only",
        color: "info",
        getValue: (point) => point.gauges?.tabs.relay_only_count,
      },
      {
        label: "Silent",
        color: "warning",
        getValue: (point) => point.gauges?.tabs.unresponsive_count,
      },
    ],
  },
  {
    title: "Router outages",
    description: "Routers that did not answer or were not ready.",
    formatValue: formatCount,
    series: [
      { label: "Not ready", color: "danger", getValue: (point) => point.unready_router_count },
    ],
  },
  {
    title: "Seek latency",
    description: "Estimated from viewers' reports, in steps of 100 ms or more, up to 2 s.",
    formatValue: (value) => `${formatCount(value)} ms`,
    series: [
      { label: "Median", color: "info", getValue: (point) => point.seek_p50_ms },
      { label: "99th percentile", color: "warning", getValue: (point) => point.seek_p99_ms },
    ],
  },
  {
    title: "Replica health",
    description: "Saved packs that have fewer than three holders. Two can suffice beside a backup.",
    formatValue: formatCount,
    series: [
      defineHolderSeries("Two", "info", 2),
      defineHolderSeries("One", "warning", 1),
      defineHolderSeries("None", "danger", 0),
    ],
  },
  {
    title: "Capacity",
    description:
      "The headroom counts three replicas, so uploads and their parity can use a third of it.",
    formatValue: formatSignedBytes,
    series: [
      { label: "Offered", color: "info", getValue: (point) => point.gauges?.capacity.quota_bytes },
      {
        label: "Required",
        color: "warning",
        getValue: (point) => point.gauges?.capacity.required_bytes,
      },
      {
        label: "Headroom",
        color: "ok",
        getValue: (point) => point.gauges?.capacity.headroom_bytes,
      },
    ],
  },
  {
    title: "Repair backlog",
    description: "If it keeps growing, tabs leave faster than their packs are copied.",
    formatValue: formatCount,
    series: [
      {
        label: "Missing replicas",
        color: "warning",
        getValue: (point) => point.gauges?.health.backlog_replica_count,
      },
    ],
  },
  {
    title: "Repair traffic",
    description: "Completed copies between tabs, those of uploads included.",
    formatValue: (value) => `${formatBytes(value)}/s`,
    series: [{ label: "Copied", color: "info", getValue: (point) => point.repair_bytes_per_s }],
  },
];

function getColor(name: string): string {
  return getComputedStyle(document.documentElement).getPropertyValue(`--color-${name}`);
}

/** Labels the time axis with the precision that the `increment` between ticks, in seconds, needs. */
const formatTimeTicks: uPlot.Axis.DynamicValues = (_plot, ticks, _axis, _space, increment) => {
  const options: Intl.DateTimeFormatOptions =
    increment < 12 * 3600
      ? { timeStyle: increment < 60 ? "medium" : "short", hourCycle: "h23" }
      : { weekday: "short", hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  return ticks.map((seconds) => new Date(seconds * 1000).toLocaleString("en", options));
};

function createOptions({ formatValue, series }: ChartDefinition): uPlot.Options {
  const grid = { stroke: getColor("border"), width: 1 };
  const axis = { stroke: getColor("text-muted"), grid, ticks: { show: false } };
  return {
    width: 300,
    height: CHART_HEIGHT_PX,
    cursor: { y: false, drag: { x: false }, sync: { key: "dashboard" } },
    legend: {
      markers: { width: 0, fill: (_, index) => getColor(series[index - 1]?.color ?? "text") },
    },
    scales: {
      x: { range: (_, min, max) => [Math.min(min, max - MIN_TIME_SPAN_S), max] },
      // At least four units high, so that the ticks of counts are integers.
      y: { range: (_, min, max) => [Math.min(0, min * 1.1), Math.max(4, max * 1.1)] },
    },
    axes: [
      { ...axis, grid: { show: false }, space: 80, size: 32, values: formatTimeTicks },
      { ...axis, size: 72, space: 36, values: (_, ticks) => ticks.map(formatValue) },
    ],
    series: [
      {},
      ...series.map(({ label, color }, index): uPlot.Series => ({
        label,
        stroke: getColor(color),
        fill: index === 0 ? `${getColor(color)}1c` : undefined,
        width: 2,
        // Only a point without neighbors needs a marker to be visible.
        points: { size: 5, fill: getColor(color), filter: listIsolatedPoints, show: false },
        // Without a cursor, the legend shows the latest value.
        value: (plot, _, seriesIndex, pointIndex) => {
          const value = plot.data[seriesIndex]?.at(pointIndex ?? -1);
          return typeof value === "number" ? formatValue(value) : "none";
        },
      })),
    ],
  };
}

function listIsolatedPoints(plot: uPlot, seriesIndex: number): number[] {
  const values = Array.from(plot.data[seriesIndex] ?? []);
  const hasValue = (index: number) => typeof values[index] === "number";
  return [...values.keys()].filter(
    (index) => hasValue(index) && !hasValue(index - 1) && !hasValue(index + 1),
  );
}

/** Adds the charts to `container`, and returns the function that sets their points. */
export function createCharts(container: HTMLElement): (points: Point[]) => void {
  const charts = CHARTS.map((definition) => {
    const area = createElement("div");
    container.append(
      createElement(
        "section",
        { className: "card stack chart" },
        createElement("h2", {}, definition.title),
        createElement("p", { className: "muted small" }, definition.description),
        area,
      ),
    );
    const plot = new uPlot(
      createOptions(definition),
      [[], ...definition.series.map(() => [])],
      area,
    );
    new ResizeObserver(() => {
      if (area.clientWidth > 0) {
        plot.setSize({ width: area.clientWidth, height: CHART_HEIGHT_PX });
      }
    }).observe(area);
    return { plot, definition };
  });
  return (points) => {
    for (const { plot, definition } of charts) {
      plot.setData([
        points.map((point) => point.time_s),
        ...definition.series.map(({ getValue }) => points.map((point) => getValue(point) ?? null)),
      ]);
    }
  };
}
