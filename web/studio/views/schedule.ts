// The fields of a listing that say when it premieres and when it is on sale.

import type { ListingForm } from "../../generated/studio";
import { createElement } from "../../shared/dom";
import { createBlock, createCard, createField, createSelect, createText } from "../controls";
import type { FormValues } from "../listing-draft";
import type { Listing } from "../storefront";

const DAY_S = 86_400;
const MAX_SEAT_COUNT = 100_000;

/** Returns the value of a `datetime-local` field for a Unix time. */
function formatLocalTime(timeS: number | null | undefined, timeZone: string): string {
  // Swedish dates are those of ISO 8601.
  const format = new Intl.DateTimeFormat("sv", {
    dateStyle: "short",
    timeStyle: "short",
    timeZone,
  });
  return timeS ? format.format(timeS * 1000).replace(" ", "T") : "";
}

/** Returns the Unix time of a `datetime-local` value, unless it is empty. */
function parseLocalTime(text: string, timeZone: string): number | undefined {
  if (text === "") {
    return undefined;
  }
  const readAsUtcS = (local: string) => Date.parse(`${local}Z`) / 1000;
  const utcS = readAsUtcS(text);
  if (!(utcS > DAY_S && utcS < 2 ** 32 - DAY_S)) {
    throw new Error(`${text.replace("T", " ")} is not between the years 1970 and 2105`);
  }
  const offsetsS = [utcS - DAY_S, utcS + DAY_S].map(
    (timeS) => readAsUtcS(formatLocalTime(timeS, timeZone)) - timeS,
  );
  const candidates = [...new Set(offsetsS)].map((offsetS) => utcS - offsetS);
  const matches = candidates.filter((timeS) => formatLocalTime(timeS, timeZone) === text);
  if (matches.length !== 1) {
    throw new Error(
      `the clocks change at ${text.replace("T", " ")}, so it occurs twice or never: choose another time`,
    );
  }
  return matches[0];
}

function findTimeZone(listing: Listing | null): string {
  try {
    const timeZone = listing?.showing?.time_zone;
    return new Intl.DateTimeFormat("en", { timeZone }).resolvedOptions().timeZone;
  } catch {
    return "UTC";
  }
}

export function isTimeField(name: string): boolean {
  return ["showing", "opens", "closes"].includes(name);
}

/** Studio shows the window of the first offer. `publish --window` can give each its own. */
function findWindow(listing: Listing | null) {
  return listing?.windows[listing.offers[0]?.scope ?? ""];
}

export function describeSchedule(
  listing: Listing | null,
  timeZone = findTimeZone(listing),
): FormValues {
  const window = findWindow(listing);
  return {
    time_zone: timeZone,
    showing: formatLocalTime(listing?.showing?.starts_at, timeZone),
    seats: String(listing?.showing?.seat_count ?? ""),
    opens: formatLocalTime(window?.opens_at, timeZone),
    closes: formatLocalTime(window?.closes_at, timeZone),
  };
}

export class ScheduleFields {
  readonly controls;

  constructor(readonly listing: Listing | null) {
    const zones = new Set([...Intl.supportedValuesOf("timeZone"), "UTC"]);
    const labels = [...zones].sort().map((zone) => [zone, zone.replaceAll("_", " ")] as const);
    const createTime = (name: string) => createElement("input", { name, type: "datetime-local" });
    const limits = { type: "number", min: "1", max: String(MAX_SEAT_COUNT) };
    this.controls = {
      timeZone: createSelect(labels, "time_zone"),
      showing: createTime("showing"),
      seats: createElement("input", { name: "seats", placeholder: "No limit", ...limits }),
      opens: createTime("opens"),
      closes: createTime("closes"),
    };
  }

  /** A listing's time zone may be one that the browser knows, but does not list. */
  showTimeZone(zone = "UTC"): void {
    const { timeZone } = this.controls;
    if (Array.from(timeZone.options).every(({ value }) => value !== zone)) {
      timeZone.add(new Option(zone));
    }
    timeZone.value = zone;
  }

  createCard(): HTMLElement {
    const { timeZone, showing, seats, opens, closes } = this.controls;
    return createCard(
      "Schedule",
      createField("Time zone", timeZone),
      createBlock("grid", createField("Premiere", showing), createField("Seats", seats)),
      createText(
        "With a premiere, the price of the whole film buys a ticket. Nobody can watch before its start, and then everyone watches together. Tickets follow a change of its time.",
        "muted small",
      ),
      createBlock("grid", createField("On sale from", opens), createField("On sale until", closes)),
    );
  }

  /** Returns what differs from the published listing. Another time zone alone moves no time. */
  getChanges(
    draftedZone: "none" | "current" | "outdated",
  ): Pick<ListingForm, "showing" | "window"> {
    const { timeZone, showing, seats, opens, closes } = this.controls;
    const published = describeSchedule(this.listing, timeZone.value);
    const isChanged = (...controls: HTMLInputElement[]) =>
      controls.some(({ name, value }) => value !== published[name]);
    const readTime = (input: HTMLInputElement, publishedS?: number | null) =>
      isChanged(input) ? parseLocalTime(input.value, timeZone.value) : (publishedS ?? undefined);
    const [current, window] = [this.listing?.showing, findWindow(this.listing)];
    const startsAt = readTime(showing, current?.starts_at);
    const keepsZone = draftedZone === "outdated" || (draftedZone === "none" && !isChanged(showing));
    const announcedZone = current && keepsZone ? current.time_zone : timeZone.value;
    if (startsAt === undefined && current) {
      throw new Error("enter the premiere's time, or choose “Cancel the premiere”");
    }
    if (startsAt === undefined && seats.value !== "") {
      throw new Error("seats need a premiere: enter its time, or clear the seats");
    }
    const [opensAt, closesAt] = [
      readTime(opens, window?.opens_at),
      readTime(closes, window?.closes_at),
    ];
    if ((closesAt ?? Infinity) <= (opensAt ?? 0)) {
      throw new Error("“On sale until” must be later than “On sale from”");
    }
    const seatCount = seats.value === "" ? undefined : seats.valueAsNumber;
    return {
      showing:
        startsAt !== undefined &&
        (isChanged(showing, seats) || announcedZone !== current?.time_zone)
          ? {
              kind: "Schedule",
              starts_at: startsAt,
              time_zone: announcedZone,
              seat_count: seatCount,
            }
          : undefined,
      window: isChanged(opens, closes) ? { opens_at: opensAt, closes_at: closesAt } : undefined,
    };
  }
}
