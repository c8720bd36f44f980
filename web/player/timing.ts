// Publishes seek latencies as User Timing measures, for DevTools and PerformanceObserver.

import { HAS_FRAME_CALLBACKS } from "./support";

export function publishMeasure(name: string, start: number, detail?: unknown): void {
  performance.measure(name, { start, detail });
  // Observers have their copy, and the page's buffer would grow without limit.
  performance.clearMeasures(name);
}

/** Measures the time from a seek until the browser presents a frame from its target. */
export class FirstFrameTimer {
  readonly #video: HTMLVideoElement;
  #callbackId = 0;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
  }

  start(targetS: number, isBuffered: boolean): void {
    if (!HAS_FRAME_CALLBACKS) {
      return;
    }
    const start = performance.now();
    const video = this.#video;
    const handleFrame: VideoFrameRequestCallback = (_, { mediaTime }) => {
      // A frame from before the seek can still be presented after it has started.
      if (Math.abs(mediaTime - targetS) < 1) {
        publishMeasure("seek-to-first-frame", start, { targetS, isBuffered });
      } else {
        this.#callbackId = video.requestVideoFrameCallback(handleFrame);
      }
    };
    video.cancelVideoFrameCallback(this.#callbackId);
    this.#callbackId = video.requestVideoFrameCallback(handleFrame);
  }
}
