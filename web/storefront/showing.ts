// The premiere on a title's page.

import { getElement, setText } from "../shared/dom";
import { describeCountdown, formatStart, type Showing, StorefrontClock } from "../shared/showing";
import { translate } from "../shared/translate";

const RENDER_INTERVAL_MS = 250;

export class ShowingPanel {
  readonly #clock = new StorefrontClock();
  #showing: Showing | null = null;

  constructor() {
    setInterval(() => this.#renderCountdown(), RENDER_INTERVAL_MS);
  }

  /** Shows `showing` at once, and its countdown once the storefront's time is known. */
  async setShowing(showing: Showing | null): Promise<void> {
    this.#showing = showing;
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
    await this.#clock.fetchTime();
    this.#renderCountdown();
  }

  #renderCountdown(): void {
    if (this.#showing !== null && this.#clock.isSynchronized()) {
      const hasEnded = this.#clock.getTimeMs() >= 1000 * this.#showing.ends_at;
      const text = hasEnded
        ? translate("The premiere has ended")
        : describeCountdown(this.#showing, this.#clock);
      setText("showing-countdown", text);
    }
  }
}
