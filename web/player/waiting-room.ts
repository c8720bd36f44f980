// The wait for a premiere: preloads the opening's ciphertext, and fetches the key at the start.

import type { Remote } from "comlink";

import type { Viewer } from "../generated/viewer";
import { HttpError } from "../shared/http";
import type { WaitingRoomAccess } from "../shared/rentals";
import type { Showing, StorefrontClock } from "../shared/showing";
import { sleep } from "./timer";

/** Requests that learn of a move and keep the connection open are at most this far apart. */
const POLL_INTERVAL_MS = 40_000;

/** The last of them is this long before the start. From 10 s before it, a showing cannot move. */
const FINAL_POLL_LEAD_MS = { min: 3000, max: 9000 };

/** Timers stop during a suspension, so a long wait reads the clock this often. */
const CLOCK_CHECK_INTERVAL_MS = 1000;

/** The delay before a second request for the key, in case the first has met a dead instance. It doubles. */
const HEDGE_DELAY_MS = 150;
const MAX_HEDGE_DELAY_MS = 3000;

/** Preloading lasts from the first time before the start to the second. */
const PRELOAD_LEAD_MS = { start: 600_000, end: 4000 };

/** Segments that are preloaded in every rendition with which playback may start. */
const OPENING_SEGMENT_COUNT = 2;

/** The share of the downlink that the rendition of the later segments may need. */
const DOWNLINK_RATIO = 0.75;

interface Release {
  key: string | null;
  now_ms?: number;
}

export interface WaitingRoomOptions {
  showing: Showing;
  access: WaitingRoomAccess;
  clock: StorefrontClock;
  /** Whether peers may be contacted. Until then, routers serve only the opening. */
  isSeated: () => boolean;
  handleRelease: (key: string) => void;
  /** Called when the showing has been moved or canceled. */
  handleChange: () => void;
}

export class WaitingRoom {
  readonly access: WaitingRoomAccess;
  readonly #options: WaitingRoomOptions;
  #viewer?: Promise<Remote<Viewer>>;
  #isClosed = false;
  /** Why the latest request for the key has failed. */
  #error?: unknown;

  constructor(options: WaitingRoomOptions) {
    this.access = options.access;
    this.#options = options;
    const wait = this.#waitForKey();
    // Chromium does not freeze a hidden page that holds a lock. Only secure contexts have locks.
    if ("locks" in navigator) {
      navigator.locks
        .request("waiting-room", { mode: "shared" }, () => wait)
        .catch(() => undefined);
    }
  }

  close(): void {
    this.#isClosed = true;
  }

  /** Returns why the film has not started although its time has come. */
  getError(): unknown {
    return this.#getRemainingMs() <= 0 ? this.#error : undefined;
  }

  /** Preloads with `viewer`, unless it already does. Playback reads whatever is missing. */
  preload(viewer: Promise<Remote<Viewer>>): void {
    if (viewer !== this.#viewer) {
      this.#viewer = viewer;
      void this.#runPreload(viewer);
    }
  }

  #getRemainingMs(): number {
    return 1000 * this.#options.showing.starts_at - this.#options.clock.getTimeMs();
  }

  /** Also returns once the clock has moved back by `durationMs`. */
  async #sleepByClock(durationMs: number): Promise<void> {
    const startMs = this.#options.clock.getTimeMs();
    for (let elapsedMs = 0; elapsedMs < durationMs;) {
      await sleep(Math.min(Math.ceil(durationMs - elapsedMs), CLOCK_CHECK_INTERVAL_MS));
      elapsedMs = Math.abs(this.#options.clock.getTimeMs() - startMs);
    }
  }

  async #waitForKey(): Promise<void> {
    const { min, max } = FINAL_POLL_LEAD_MS;
    const finalLeadMs = min + Math.random() * (max - min);
    let hedgeDelayMs = HEDGE_DELAY_MS;
    while (!this.#isClosed) {
      const latencyMs = this.#options.clock.getUncertaintyMs();
      const remainingMs = this.#getRemainingMs() - latencyMs;
      if (remainingMs > 0) {
        const untilRequestMs =
          remainingMs > finalLeadMs + 500 ? remainingMs - finalLeadMs : remainingMs;
        await this.#sleepByClock(
          Math.min(untilRequestMs, POLL_INTERVAL_MS * (0.5 + Math.random() / 2)),
        );
        // A timer can fire early, and the request for the start is sent below.
        if (this.#getRemainingMs() - latencyMs > min / 2) {
          void this.#requestKey();
        }
      } else {
        void this.#requestKey();
        await sleep(2 * latencyMs + hedgeDelayMs * (1 + Math.random() / 2));
        hedgeDelayMs = Math.min(2 * hedgeDelayMs, MAX_HEDGE_DELAY_MS);
      }
    }
  }

  /** The next request makes up for a failure. */
  async #requestKey(): Promise<void> {
    const { clock, showing, handleRelease, handleChange } = this.#options;
    try {
      const { key } = await clock.fetchTime<Release>(showing.release_url);
      this.#error = undefined;
      if (key !== null && !this.#isClosed) {
        clock.checkLowerBound(1000 * showing.starts_at);
        this.close();
        handleRelease(key);
      }
    } catch (error) {
      const isChanged = error instanceof HttpError && error.status === 404;
      this.#error = isChanged ? undefined : error;
      if (isChanged && !this.#isClosed) {
        handleChange();
      }
    }
  }

  async #runPreload(pendingViewer: Promise<Remote<Viewer>>): Promise<void> {
    const isActive = () => !this.#isClosed && pendingViewer === this.#viewer;
    const { ticket, segment_count: segmentCount } = this.access;
    let [isOpen, segment] = [false, OPENING_SEGMENT_COUNT];
    while (isActive()) {
      const windowMs = this.#getRemainingMs() - PRELOAD_LEAD_MS.end;
      let delayMs = 1000;
      try {
        const viewer = await pendingViewer;
        // Viewers who have come early start at random times in the first tenth of the period.
        const isDue = windowMs < PRELOAD_LEAD_MS.start * (1 - Math.random() ** 0.1 / 10);
        if (isDue && !isOpen) {
          await viewer.openTicket(ticket);
          isOpen = true;
        }
        if (isOpen) {
          // The estimate of the downlink improves, so this may add a rendition each time.
          await this.#preloadOpening(viewer);
        }
        if (isOpen && this.#options.isSeated() && segment < segmentCount && windowMs > 0) {
          await this.#preloadSegment(viewer, segment++);
          const intervalMs = windowMs / (segmentCount - segment + 2);
          delayMs = intervalMs * Math.random();
        }
      } catch {
        delayMs = 2000 + 4000 * Math.random();
      }
      await sleep(delayMs);
    }
  }

  #listTracks(isVideo: boolean): WaitingRoomAccess["tracks"] {
    return this.access.tracks.filter((track) => track.is_video === isVideo);
  }

  #listRenditions(): WaitingRoomAccess["tracks"] {
    return this.#listTracks(true).sort((first, second) => first.peak_bit_s - second.peak_bit_s);
  }

  async #preloadOpening(viewer: Remote<Viewer>): Promise<void> {
    const [smallest, ...larger] = this.#listRenditions();
    const count = Math.min(OPENING_SEGMENT_COUNT, this.access.segment_count);
    const preloadTrack = (index: number) =>
      Promise.all(
        Array.from({ length: count }, (_, segment) => viewer.preloadChunk(index, segment)),
      );
    const required = [...(smallest ? [smallest] : []), ...this.#listTracks(false)];
    await Promise.all(required.map(({ index }) => preloadTrack(index)));
    for (const { index, peak_bit_s: peakBitS } of larger) {
      if (peakBitS <= ((await viewer.getDownlinkBitS()) ?? 0)) {
        await preloadTrack(index);
      }
    }
  }

  async #preloadSegment(viewer: Remote<Viewer>, segment: number): Promise<void> {
    const budgetBitS = DOWNLINK_RATIO * ((await viewer.getDownlinkBitS()) ?? 0);
    const renditions = this.#listRenditions();
    const video = renditions.findLast((track) => track.peak_bit_s <= budgetBitS) ?? renditions[0];
    const tracks = [video, this.#listTracks(false)[0]].filter((track) => track !== undefined);
    await Promise.all(tracks.map(({ index }) => viewer.preloadChunk(index, segment)));
  }
}
