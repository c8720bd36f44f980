// Whether a published film can be rented now, by the windows of its offers.

import { formatDate } from "./controls";
import { isChapterScope } from "./listing-draft";
import type { Listing } from "./storefront";

export interface SaleState {
  phase: "upcoming" | "open" | "ended";
  text: string;
}

export function getSaleState({ offers, windows, showing }: Listing): SaleState {
  const nowS = Date.now() / 1000;
  // A premiere withholds the chapters, and subtitles alone play nothing.
  const periods = offers
    .filter(({ scope }) => scope === "film" || (isChapterScope(scope) && !showing))
    .map(({ scope }) => ({
      startS: windows[scope]?.opens_at ?? 0,
      endS: windows[scope]?.closes_at ?? Infinity,
    }));
  const startS = Math.min(...periods.filter(({ endS }) => endS > nowS).map(({ startS }) => startS));
  if (startS <= nowS) {
    return { phase: "open", text: "This film is on sale." };
  }
  if (startS < Infinity) {
    return { phase: "upcoming", text: `This film goes on sale on ${formatDate(startS)}.` };
  }
  const endS = Math.max(...periods.map(({ endS }) => endS));
  const date = periods.length > 0 ? ` on ${formatDate(endS)}` : "";
  return { phase: "ended", text: `The sale of this film ended${date}.` };
}
