// Keeps a part of a view current.

import { describeError } from "./controls";
import { sleep } from "./progress";

export const POLL_INTERVAL_MS = 5000;

/** Calls `update` now, and then periodically for as long as `element` is in the page. */
export function pollWhileConnected(
  element: HTMLElement,
  update: () => Promise<void>,
  intervalMs = POLL_INTERVAL_MS,
): HTMLElement {
  void (async () => {
    do {
      await update();
      await sleep(intervalMs);
      // A hidden page gets no animation frames, and so sends no requests.
      await new Promise(requestAnimationFrame);
    } while (element.isConnected);
  })();
  return element;
}

export function describeRefreshFailure(error: unknown): string {
  return `This may be out of date. ${describeError(error)}`;
}
