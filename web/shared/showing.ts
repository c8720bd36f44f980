// A premiere's times, by the storefront's clock. The device's own clock may be wrong.

import { formatTime } from "./format";
import { fetchJson } from "./http";
import { translate } from "./translate";

const DAY_S = 86_400;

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

export class StorefrontClock {
  /** Bounds of the storefront's time minus `performance.now()`. Each answer narrows them. */
  #offsetMs?: { min: number; max: number };

  isSynchronized(): boolean {
    return this.#offsetMs !== undefined;
  }

  /** Until the first answer, returns the device's time. */
  getTimeMs(): number {
    const offset = this.#offsetMs;
    return offset ? performance.now() + (offset.min + offset.max) / 2 : Date.now();
  }

  /** Returns about half of the shortest round trip. */
  getUncertaintyMs(): number {
    return this.#offsetMs ? (this.#offsetMs.max - this.#offsetMs.min) / 2 : 0;
  }

  /** Returns the response to `url`, and follows the time in it. */
  async fetchTime<T extends { now_ms?: number }>(url = "/api/time"): Promise<T> {
    const startMs = performance.now();
    const reply = await fetchJson<T>(url, { cache: "no-store" });
    if (reply.now_ms !== undefined) {
      const sample = { min: reply.now_ms - performance.now(), max: reply.now_ms - startMs };
      const known = this.#offsetMs ?? sample;
      const both = { min: Math.max(sample.min, known.min), max: Math.min(sample.max, known.max) };
      // They contradict each other after the device has slept.
      this.#offsetMs = both.min <= both.max ? both : sample;
    }
    return reply;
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
