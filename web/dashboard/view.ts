// The alerts, headline figures and tables.

import { createElement, getElement } from "../shared/dom";
import { formatBytes } from "../shared/format";
import { type Alert, listAlerts } from "./alerts";
import { collectEdges } from "./edges";
import { formatCount, formatDuration, formatSignedBytes } from "./format";
import type {
  Gauges,
  HotTitle,
  Overview,
  RouterEntry,
  RouterStatus,
  TitleHealth,
  TitleState,
} from "./overview";

const TITLE_BADGES: Record<TitleState, [style: string, text: string]> = {
  safe: ["ok", "Safe"],
  degraded: ["warning", "Degraded"],
  archive_only: ["warning", "Archive only"],
  damaged: ["danger", "Damaged"],
  archive_offline: ["danger", "Archive offline"],
  lost: ["danger", "Lost"],
};

function renderAlerts(alerts: Alert[]): void {
  const isCritical = alerts.some(({ severity }) => severity === "danger");
  const summary = getElement("summary", HTMLElement);
  summary.className = `badge ${isCritical ? "danger" : alerts.length > 0 ? "warning" : "ok"}`;
  summary.textContent = isCritical ? "Needs action" : alerts.length > 0 ? "Warning" : "Healthy";
  getElement("alerts", HTMLElement).replaceChildren(
    ...alerts.map(({ severity, text }) =>
      createElement("p", { className: `notice ${severity}` }, text),
    ),
  );
}

/** Formats the mean of the routers' estimates of how long their tabs stay. */
function formatVisitLength(
  statuses: RouterStatus[],
  key: "mean_visit_s" | "median_visit_s",
): string | null {
  const lengths = statuses.flatMap(({ statistics }) => statistics?.repair[key] ?? []);
  const sum = lengths.reduce((total, length) => total + length, 0);
  return lengths.length === 0 ? null : formatDuration(sum / lengths.length);
}

function formatReturnRatio({ returned_count, counted_count }: Gauges["tabs"]): string | null {
  return counted_count === 0
    ? null
    : `${formatCount(Math.round((100 * returned_count) / counted_count))}%`;
}

function renderFigures({ routers, gauges, costs }: Overview): void {
  const statuses = routers.flatMap(({ status }) => status ?? []);
  const viewerCounts = statuses.map(({ statistics }) => statistics?.delivery.viewer_count ?? 0);
  const titleCounts = statuses.map(({ catalog }) => catalog.totals.title_count);
  const figures: [string, string | null][] = [
    ["Titles", formatCount(Math.max(0, ...titleCounts))],
    ["Saved packs", gauges && formatCount(gauges.health.pack_count)],
    ["Tabs", gauges && formatCount(gauges.tabs.counted_count)],
    ["Viewers", formatCount(viewerCounts.reduce((sum, count) => sum + count, 0))],
    ["Headroom", gauges && formatSignedBytes(gauges.capacity.headroom_bytes)],
    ["Exhausted in", gauges && formatExhaustion(gauges.capacity)],
    ["Median visit", formatVisitLength(statuses, "median_visit_s")],
    ["Mean visit", formatVisitLength(statuses, "mean_visit_s")],
    ["Returning tabs", gauges && formatReturnRatio(gauges.tabs)],
    ["Repair per tab-hour", formatBytes(costs.tab_bytes_per_hour)],
    ["Routers' monthly egress", formatBytes(costs.router_bytes_per_month)],
    ["Archives' monthly egress", formatBytes(costs.archive_bytes_per_month)],
  ];
  getElement("figures", HTMLElement).replaceChildren(
    ...figures.map(([label, value]) =>
      createElement(
        "div",
        { className: "stat" },
        createElement("dt", {}, label),
        createElement("dd", {}, value ?? "Unknown"),
      ),
    ),
  );
}

function formatExhaustion(capacity: Gauges["capacity"]): string {
  if (capacity.headroom_bytes <= 0) {
    return "Now";
  }
  return capacity.exhaustion_s === null ? "No forecast" : formatDuration(capacity.exhaustion_s);
}

/** Creates a table whose columns from `firstNumberIndex` on are aligned right. */
function createTable(
  headings: string[],
  firstNumberIndex: number,
  rows: (Node | string)[][],
): HTMLElement {
  const createRow = (tag: "th" | "td", cells: (Node | string)[]) =>
    createElement(
      "tr",
      {},
      ...cells.map((cell, index) =>
        createElement(tag, { className: index >= firstNumberIndex ? "number" : "" }, cell),
      ),
    );
  return createElement(
    "table",
    { className: "data-table" },
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

function createBadge(style: string, text: string, title = ""): HTMLElement {
  return createElement("span", { className: `badge ${style}`, title }, text);
}

function listRouterCells({ id, url, status }: RouterEntry): (Node | string)[] {
  const address = createElement("code", {}, url);
  if (status === null) {
    return [String(id), createBadge("danger", "No answer"), "", address, "", "", "", ""];
  }
  return [
    String(id),
    status.reason === null
      ? createBadge("ok", "Ready")
      : createBadge("warning", "Not ready", status.reason),
    status.is_leader ? "Leader" : status.voters.includes(id) ? "Voter" : "Learner",
    address,
    status.version,
    formatCount(status.statistics?.tabs.local_count ?? 0),
    formatCount(status.connection_count),
    formatDuration(status.uptime_s),
  ];
}

function renderEdges(routers: RouterEntry[]): void {
  const { loadsByUrl, absentUrls } = collectEdges(routers);
  const rows = [...loadsByUrl].map(([url, load]) => [
    createElement("code", {}, url),
    `${formatCount(load.uplink_bytes_per_s / 125_000)} Mbit/s`,
    `${formatCount(Math.round(load.backlog.secs * 1e3 + load.backlog.nanos / 1e6))} ms`,
    formatCount(load.connection_count),
    formatSignedBytes(load.sent_bytes),
  ]);
  for (const url of absentUrls) {
    rows.push([createElement("code", {}, url), createBadge("danger", "No answer"), "", "", ""]);
  }
  getElement("edges", HTMLElement).replaceChildren(
    rows.length === 0
      ? createElement("p", { className: "empty-state" }, "No edge has joined.")
      : createTable(["Address", "Uplink", "Backlog", "Connections", "Sent"], 1, rows),
  );
}

function createTitleCell(id: string, names: Overview["title_names"]): HTMLElement {
  const [code, name] = [createElement("code", {}, id), names[id]];
  const heading = createElement("div", { className: "title-name", dir: "auto" }, name ?? "");
  return createElement("div", {}, heading, code);
}

function createHotTitleTable(titles: HotTitle[], names: Overview["title_names"]): HTMLElement {
  if (titles.length === 0) {
    return createElement(
      "p",
      { className: "empty-state" },
      "No scene has enough viewers to need caching tabs.",
    );
  }
  const rows = titles.map((title) => [
    createTitleCell(title.title_id, names),
    formatCount(title.viewer_count),
    formatCount(title.cache_count),
  ]);
  return createTable(["Title", "Viewers", "Caching tabs"], 1, rows);
}

function createTitleHealthTable(
  titles: TitleHealth[],
  names: Overview["title_names"],
): HTMLElement {
  const rows = titles.map((title) => [
    createTitleCell(title.title_id, names),
    createBadge(...TITLE_BADGES[title.state]),
    formatCount(title.pack_count),
    formatCount(title.degraded_pack_count),
  ]);
  return createTable(["Title", "State", "Packs", "Degraded packs"], 2, rows);
}

export function renderOverview(overview: Overview): void {
  const { routers, gauges, titles, hot_titles: hotTitles, title_names: names } = overview;
  renderAlerts(listAlerts(overview));
  getElement("storefront-note", HTMLElement).hidden = overview.storefront.state !== "unmonitored";
  renderFigures(overview);
  const headings = ["ID", "State", "Role", "Address", "Version", "Tabs", "Connections", "Uptime"];
  getElement("routers", HTMLElement).replaceChildren(
    createTable(headings, 5, routers.map(listRouterCells)),
  );
  renderEdges(routers);
  getElement("title-health", HTMLElement).replaceChildren(
    gauges === null
      ? createElement("p", { className: "muted" }, "Unknown until a router is ready.")
      : overview.title_counts === null
        ? createElement("p", { className: "muted" }, "Unknown until the tabs have registered.")
        : createTitleHealthTable(titles, names),
  );
  getElement("titles", HTMLElement).replaceChildren(createHotTitleTable(hotTitles, names));
}

/** Removes everything that claims to be current. The charts have their own times. */
export function renderDisconnection(): void {
  const summary = getElement("summary", HTMLElement);
  summary.className = "badge danger";
  summary.textContent = "Unknown";
  for (const id of ["alerts", "figures", "routers", "edges", "title-health", "titles"]) {
    getElement(id, HTMLElement).replaceChildren();
  }
}
