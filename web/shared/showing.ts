// A premiere's times, by the storefront's clock. The device's own clock may be wrong.

import { formatTime } from "./format";
import { fetchJson } from "./http";
import { translate } from "./translate";

const DAY_S = 86_400;

/** A larger difference between the device's two clocks is a suspension or a change of its date. */
const MAX_SKEW_MS = 1000;

/** A clock asks for the time after one to two of these, depending on whether it is synchronized. */
const SYNCHRONIZATION_INTERVAL_MS = 300_000;
const RETRY_INTERVAL_MS = 1000;

/** From this long before its start, a showing cannot move. */
export const MOVE_DEADLINE_MS = 10_000;

export interface Showing {
  /** Unix seconds. */
  starts_at: number;
  ends_at: number;
  /** The IANA time zone in which its owner has announced it. */
  time_zone: string;
  seat_count: number | null;
  is_sold_out: boolean;
  calendar_url: string;
  release_url: string;
}

/** Changes when the date is set, and during a suspension, in which `performance.now()` may stop. */
function measureSkewMs(): number {
  return Date.now() - performance.now();
}

function hasSkewChanged(previousMs: number): boolean {
  return Math.abs(measureSkewMs() - previousMs) > MAX_SKEW_MS;
}

export class StorefrontClock {
  /** Bounds of the storefront's time minus `Date.now()`. Each answer narrows them. */
  #offsetMs?: { min: number; max: number };
  /** The skew at the latest answer. */
  #skewMs?: number;

  /** Once it has had an answer, the clock stays synchronized while `isNeeded` returns true. */
  constructor(isNeeded: () => boolean) {
    void this.#runSynchronization(isNeeded);
  }

  hasEstimate(): boolean {
    return this.#offsetMs !== undefined;
  }

  /** Otherwise the estimate is right after a suspension, and wrong after a change of the date. */
  isSynchronized(): boolean {
    return this.#skewMs !== undefined && !hasSkewChanged(this.#skewMs);
  }

  /** Makes the clock ask again if it contradicts that the storefront's time has reached `timeMs`. */
  checkLowerBound(timeMs: number): void {
    if (this.getTimeMs() + this.getUncertaintyMs() < timeMs - MAX_SKEW_MS) {
      this.#skewMs = undefined;
    }
  }

  /** Until the first answer, returns the device's time. */
  getTimeMs(): number {
    const offset = this.#offsetMs;
    return Date.now() + (offset ? (offset.min + offset.max) / 2 : 0);
  }

  /** Returns about half of the shortest round trip. */
  getUncertaintyMs(): number {
    return this.#offsetMs ? (this.#offsetMs.max - this.#offsetMs.min) / 2 : 0;
  }

  /** Returns the response to `url`, and follows the time in it. */
  async fetchTime<T extends { now_ms?: number }>(url = "/api/time"): Promise<T> {
    const [startMs, skewMs] = [Date.now(), measureSkewMs()];
    const reply = await fetchJson<T>(url, { cache: "no-store" });
    if (reply.now_ms !== undefined && !(this.hasEstimate() && hasSkewChanged(skewMs))) {
      const sample = { min: reply.now_ms - Date.now(), max: reply.now_ms - startMs };
      const known = this.#offsetMs ?? sample;
      const both = { min: Math.max(sample.min, known.min), max: Math.min(sample.max, known.max) };
      // They contradict each other after the device's date has drifted or been set.
      this.#offsetMs = both.min <= both.max ? both : sample;
      this.#skewMs = skewMs;
    }
    return reply;
  }

  async #runSynchronization(isNeeded: () => boolean): Promise<void> {
    const factor = 1 + Math.random();
    for (let requestMs = performance.now(); ;) {
      await new Promise((resolve) => setTimeout(resolve, factor * RETRY_INTERVAL_MS));
      const isOld = performance.now() - requestMs > factor * SYNCHRONIZATION_INTERVAL_MS;
      if (this.hasEstimate() && isNeeded() && (isOld || !this.isSynchronized())) {
        requestMs = performance.now();
        await this.fetchTime().catch(() => undefined);
      }
    }
  }
}

/** Returns the start in `timeZone`, or else in the viewer's. */
export function formatStart({ starts_at: startsAt }: Showing, timeZone?: string): string {
  const options = { weekday: "long", year: "numeric", month: "long", day: "numeric" } as const;
  const time = { hour: "numeric", minute: "2-digit", timeZoneName: "short" } as const;
  const format = (timeZone?: string) =>
    new Date(startsAt * 1000).toLocaleString(undefined, { ...options, ...time, timeZone });
  try {
    return format(timeZone);
  } catch {
    // The browser does not know the zone.
    return format();
  }
}

export function describeCountdown(showing: Showing, clock: StorefrontClock): string {
  const remainingS = Math.ceil(showing.starts_at - clock.getTimeMs() / 1000);
  const [dayCount, time] = [Math.floor(remainingS / DAY_S), formatTime(remainingS % DAY_S)];
  if (remainingS <= 0) {
    return translate("The premiere has started");
  }
  return translate(
    "The premiere starts in {days, plural, =0 {} one {# day and } other {# days and }}{time}",
    { days: dayCount, time },
  );
}
