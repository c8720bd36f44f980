// Plays, completions and drop-off, of a film's rentals and of each of its screeners.

import { createElement } from "../../shared/dom";
import {
  type Content,
  createBlock,
  createButton,
  createCard,
  createStatistics,
  createText,
  saveFile,
} from "../controls";
import { type Audience, type ListedFilm, sendCommand } from "../storefront";
import type { ViewContext } from "./context";

const CHART_DAY_COUNT = 30;
const DAY_MS = 86_400_000;

/** `maximum` is the value of a full bar, and `ends` label the two ends of the horizontal axis. */
function createChart(
  heading: string,
  bars: [label: string, value: number][],
  maximum: number,
  ends: [string, string],
): HTMLElement {
  const descriptions = bars.map(([label, value]) => `${label}: ${value}`);
  const elements = bars.map(([, value], index) => {
    const bar = createElement("div", { title: descriptions[index] });
    bar.style.setProperty("--ratio", String(Math.min(value / Math.max(maximum, 1), 1)));
    return bar;
  });
  const properties = { className: "bars", role: "img", ariaLabel: descriptions.join(", ") };
  return createElement(
    "figure",
    { className: "chart" },
    createElement(
      "figcaption",
      { className: "row spread" },
      heading,
      createText(`0 to ${maximum}`, "muted small"),
    ),
    createElement("div", properties, ...elements),
    createBlock("row spread", ...ends.map((text) => createText(text, "muted small"))),
  );
}

function createAudienceCard(name: string, audience: Audience): HTMLElement {
  const {
    play_count: playCount,
    completion_count: completionCount,
    part_counts: partCounts,
  } = audience;
  const getPercent = (index: number) => (100 * index) / partCounts.length;
  const parts = partCounts.map((count, index): [string, number] => [
    `${getPercent(index)} to ${getPercent(index + 1)}%`,
    count,
  ]);
  const days = Array.from({ length: CHART_DAY_COUNT }, (_, index): [string, number] => {
    const date = new Date(Date.now() - (CHART_DAY_COUNT - 1 - index) * DAY_MS)
      .toISOString()
      .slice(0, 10);
    return [date, audience.daily_play_counts[date] ?? 0];
  });
  const completionPercent = Math.min(
    Math.round((100 * completionCount) / Math.max(playCount, 1)),
    100,
  );
  return createCard(
    name,
    createStatistics({
      Plays: String(playCount),
      "Watched to the end": `${completionCount} (${completionPercent}%)`,
    }),
    createBlock(
      "grid",
      createChart("Viewers of each part", parts, playCount, ["Start", "End"]),
      createChart("Plays by day", days, Math.max(...days.map(([, count]) => count)), [
        `${CHART_DAY_COUNT} days ago`,
        "Today",
      ]),
    ),
  );
}

export async function createAudiences(
  { session }: ViewContext,
  film: ListedFilm,
): Promise<Content[]> {
  const [{ audiences, screeners: delegated }, { screeners }] = await Promise.all([
    sendCommand(session, film.id, { kind: "ListAudiences" }),
    // Only the owner can read the labels that the routers keep.
    film.share ? { screeners: [] } : session.studio.listScreeners(film.id),
  ]);
  if (audiences.length === 0) {
    return [
      createText(
        "Nobody has played this film yet. Plays appear within a few minutes.",
        "empty-state",
      ),
    ];
  }
  const labels = Object.fromEntries([
    ...screeners.map(({ terms, label }) => [terms.ticket_id, label] as const),
    ...delegated.map(({ ticket_id: id, label }) => [id, label] as const),
  ]);
  const exportCsv = async () => {
    const bytes = await session.studio.formatAudienceCsv({ audiences, labels });
    saveFile(new Blob([bytes as Uint8Array<ArrayBuffer>], { type: "text/csv" }), "audience.csv");
  };
  const getName = ({ ticket_id: id }: Audience) =>
    id === null ? "Rentals" : (labels[id] ?? `Link ${id}`);
  return [
    createBlock(
      "row spread",
      createText("Each browser counts once. For rentals, only these totals are kept."),
      createButton("Export CSV", exportCsv, "compact"),
    ),
    ...audiences.map((audience) => createAudienceCard(getName(audience), audience)),
  ];
}
