// The alerts, headline figures and tables.

import { createElement, getElement } from "../shared/dom";
import { formatCount, formatDuration, formatSignedBytes } from "./format";
import type { Gauges, HotTitle, Overview, RouterEntry } from "./overview";

/** Seconds to exhaustion below which the page warns. */
const EXHAUSTION_WARNING_S = 6 * 3600;

interface Alert {
  severity: "warning" | "danger";
  text: string;
}

function listAlerts(routers: RouterEntry[], gauges: Gauges | null): Alert[] {
  const alerts: Alert[] = [];
  const addAlert = (isActive: boolean, severity: Alert["severity"], text: string) => {
    if (isActive) {
      alerts.push({ severity, text });
    }
  };
  const failedIds = routers.filter(({ status }) => status?.reason !== null).map(({ id }) => id);
  const hasLeader = routers.some(({ status }) => status?.is_leader);
  addAlert(!hasLeader, "danger", "The catalog has no leader, so uploads and deletions wait.");
  addAlert(failedIds.length > 0, "warning", `Routers that are not ready: ${failedIds.join(", ")}.`);
  if (gauges !== null) {
    const { tabs, health, capacity } = gauges;
    const unavailableCount = formatCount(health.unavailable_pack_count);
    addAlert(
      health.unavailable_pack_count > 0,
      "danger",
      `Packs without a holder: ${unavailableCount}. Parity or an archive node may restore them.`,
    );
    addAlert(
      capacity.headroom_bytes <= 0,
      "danger",
      "The tabs offer too little space, so uploads are refused.",
    );
    addAlert(
      capacity.headroom_bytes > 0 && (capacity.exhaustion_s ?? Infinity) < EXHAUSTION_WARNING_S,
      "warning",
      `At the recent rate, the headroom ends in ${formatDuration(capacity.exhaustion_s ?? 0)}.`,
    );
    addAlert(
      tabs.archive_count === 0,
      "warning",
      "No archive node is online, so films are lost if most tabs close at once.",
    );
  }
  return alerts;
}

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

function renderFigures(routers: RouterEntry[], gauges: Gauges | null): void {
  const statuses = routers.flatMap(({ status }) => status ?? []);
  const viewerCounts = statuses.map(({ statistics }) => statistics?.delivery.viewer_count ?? 0);
  const titleCounts = statuses.map(({ catalog }) => catalog.totals.title_count);
  const figures: [string, string | null][] = [
    ["Titles", formatCount(Math.max(0, ...titleCounts))],
    ["Saved packs", gauges && formatCount(gauges.health.pack_count)],
    ["Tabs", gauges && formatCount(gauges.tabs.counted_count)],
    ["Viewer sessions", formatCount(viewerCounts.reduce((sum, count) => sum + count, 0))],
    ["Headroom", gauges && formatSignedBytes(gauges.capacity.headroom_bytes)],
    ["Exhausted in", gauges && formatExhaustion(gauges.capacity)],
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

function listRouterCells({ id, url, status }: RouterEntry): (Node | string)[] {
  const createBadge = (state: string, text: string, title = "") =>
    createElement("span", { className: `badge ${state}`, title }, text);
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

function createTitleTable(titles: HotTitle[]): HTMLElement {
  if (titles.length === 0) {
    return createElement(
      "p",
      { className: "empty-state" },
      "No scene has several viewers at once.",
    );
  }
  const rows = titles.map((title) => [
    createElement("code", {}, title.title_id),
    formatCount(title.viewer_count),
    formatCount(title.cache_count),
  ]);
  return createTable(["Title ID", "Viewers", "Caching tabs"], 1, rows);
}

export function renderOverview({ routers, hot_titles: titles, points }: Overview): void {
  const gauges = points.at(-1)?.gauges ?? null;
  renderAlerts(listAlerts(routers, gauges));
  renderFigures(routers, gauges);
  const headings = ["ID", "State", "Role", "Address", "Version", "Tabs", "Connections", "Uptime"];
  getElement("routers", HTMLElement).replaceChildren(
    createTable(headings, 5, routers.map(listRouterCells)),
  );
  getElement("titles", HTMLElement).replaceChildren(createTitleTable(titles));
}
