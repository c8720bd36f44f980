// Paces a burst of seeks. If each canceled the one before, no picture would ever appear.

/** Requests closer than this belong to one burst. Keys repeat every 30 to 100 ms. */
const BURST_INTERVAL_MS = 150;

/** A double press is two ordinary seeks. */
const EXACT_SEEK_COUNT = 2;

/** A preview whose data is late no longer holds back the next one. */
const PREVIEW_TIMEOUT_MS = 1000;

export class SeekPacer {
  readonly #video: HTMLVideoElement;
  readonly #runSeek: (timeS: number, isPreview: boolean) => void;
  #requestCount = 0;
  #targetS?: number;
  #burstTimer?: number;
  #nextPreviewMs = 0;

  constructor(video: HTMLVideoElement, runSeek: (timeS: number, isPreview: boolean) => void) {
    this.#video = video;
    this.#runSeek = runSeek;
  }

  /** Returns the latest request of a burst, until the burst ends with an exact seek to it. */
  getTarget(): number | undefined {
    return this.#targetS;
  }

  requestSeek(timeS: number): void {
    clearTimeout(this.#burstTimer);
    this.#burstTimer = setTimeout(() => this.#endBurst(), BURST_INTERVAL_MS);
    const isPreview = ++this.#requestCount > EXACT_SEEK_COUNT;
    this.#targetS = isPreview ? timeS : undefined;
    if (!isPreview || performance.now() >= this.#nextPreviewMs) {
      this.#runSeek(timeS, isPreview);
      this.#nextPreviewMs = isPreview ? performance.now() + PREVIEW_TIMEOUT_MS : 0;
      // The frame is presented by the next animation frame.
      this.#video.onseeked = () => requestAnimationFrame(() => (this.#nextPreviewMs = 0));
    }
  }

  #endBurst(): void {
    const targetS = this.#targetS;
    this.#requestCount = 0;
    this.#targetS = undefined;
    if (targetS !== undefined) {
      this.#runSeek(targetS, false);
    }
  }
}
