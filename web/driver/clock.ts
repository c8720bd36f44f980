// A worker's monotonic clock, which excludes suspension.
//
// `performance.now()` runs during system sleep on Windows, and while a page is frozen. This clock is
// sampled periodically, so a much longer interval between two readings is a suspension.

const SAMPLE_INTERVAL_MS = 1000;

/** The most that the clock advances between two readings. It covers late timers under load. */
const MAX_STEP_MS = 5000;

export class MonotonicClock {
  /** Starts at the page's start date, so that successive pages do not repeat values. */
  #offsetMs = performance.timeOrigin;
  #previousMs = performance.now();

  constructor() {
    setInterval(() => this.getTimeMs(), SAMPLE_INTERVAL_MS);
  }

  getTimeMs(): number {
    const elapsedMs = performance.now();
    this.#offsetMs -= Math.max(elapsedMs - this.#previousMs - MAX_STEP_MS, 0);
    this.#previousMs = elapsedMs;
    return this.#offsetMs + elapsedMs;
  }
}
