// When a title's page that stays open asks for its state again.

import { STATE_POLL_INTERVAL_MS, type TitleState } from "../shared/rentals";
import { MOVE_DEADLINE_MS } from "../shared/showing";

/** All pages of a title share its scheduled changes, so their requests are spread over this time. */
const MAX_JITTER_MS = 7000;

/** Returns the storefront's times at which `state` changes by itself or becomes final. */
function listChangeTimesMs({ listing, access }: TitleState): number[] {
  const { showing } = listing;
  const timesS = [
    ...(showing
      ? [showing.starts_at - MOVE_DEADLINE_MS / 1000, showing.starts_at, showing.ends_at]
      : []),
    ...listing.upcoming_offers.map((offer) => offer.opens_at),
    ...listing.offers.map((offer) => offer.closes_at),
    ...access.entitlements.flatMap((times) => [times.starts_by, times.expires_at]),
  ];
  return timesS.flatMap((timeS) => (timeS === null ? [] : [1000 * timeS]));
}

/** A page's share of the jitter. */
const JITTER_RATIO = Math.random();

/** Returns whether `state`, which was last requested at `requestMs`, may be out of date at `nowMs`. */
export function isRefreshDue(
  state: TitleState | undefined,
  requestMs: number,
  nowMs: number,
): boolean {
  const hasPassed = (timeMs: number) =>
    requestMs < timeMs && timeMs + JITTER_RATIO * MAX_JITTER_MS <= nowMs;
  return (
    // The clock moves back when it is corrected.
    Math.abs(nowMs - requestMs) >= (STATE_POLL_INTERVAL_MS * (1 + JITTER_RATIO)) / 2 ||
    (state !== undefined && listChangeTimesMs(state).some(hasPassed))
  );
}
