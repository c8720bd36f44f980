// The premiere on a title's page.

import { getElement, setText } from "../shared/dom";
import {
  describeCountdown,
  formatStart,
  MOVE_DEADLINE_MS,
  type Showing,
  type StorefrontClock,
} from "../shared/showing";
import { translate } from "../shared/translate";

const RENDER_INTERVAL_MS = 250;

export class ShowingPanel {
  readonly #clock: StorefrontClock;
  #showing: Showing | null = null;
  /** The storefront's time at which `#showing` was requested. */
  #requestMs = -Infinity;

  constructor(clock: StorefrontClock) {
    this.#clock = clock;
    setInterval(() => this.#renderCountdown(), RENDER_INTERVAL_MS);
  }

  /** `requestMs` is the storefront's time at which `showing` was requested. */
  setShowing(showing: Showing | null, requestMs: number): void {
    [this.#showing, this.#requestMs] = [showing, requestMs];
    getElement("showing", HTMLElement).hidden = showing === null;
    if (showing === null) {
      return;
    }
    const [localTime, announcedTime] = [
      formatStart(showing),
      formatStart(showing, showing.time_zone),
    ];
    const place = showing.time_zone.replaceAll("_", " ");
    setText("showing-time", localTime);
    setText(
      "showing-zone",
      localTime === announcedTime
        ? ""
        : translate("In {zone}: {time}", { zone: place, time: announcedTime }),
    );
    const seats =
      showing.seat_count === null
        ? ""
        : translate("Seats: {count}", { count: showing.seat_count.toLocaleString() });
    setText("showing-seats", showing.is_sold_out ? translate("Sold out") : seats);
    getElement("showing-calendar", HTMLAnchorElement).href = showing.calendar_url;
    this.#renderCountdown();
  }

  #renderCountdown(): void {
    const [showing, nowMs] = [this.#showing, this.#clock.getTimeMs()];
    if (showing === null || !this.#clock.hasEstimate()) {
      return;
    }
    const text =
      nowMs >= 1000 * showing.ends_at
        ? translate("The premiere has ended")
        : describeCountdown(showing, this.#clock);
    // A premiere that was last checked while it could move may not have started.
    const startMs = 1000 * showing.starts_at;
    const isUnknown = nowMs >= startMs && this.#requestMs < startMs - MOVE_DEADLINE_MS;
    setText("showing-countdown", isUnknown ? "" : text);
  }
}
