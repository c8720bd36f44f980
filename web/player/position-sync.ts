// Keeps the position of a rental with a receipt in the storefront, for the viewer's other devices.

import { postJson } from "../shared/http";
import type { Position } from "../shared/rentals";

/** A page that crashes loses at most this much. A premiere's writes stay few, and the jitter spreads them. */
const SAVE_INTERVAL_MS = 240_000;

/** `findPosition` returns undefined while there is nothing to save. */
export function syncPosition(
  titleId: string,
  video: HTMLVideoElement,
  findPosition: () => Position | undefined,
): void {
  let savedS: number | undefined;
  const savePosition = () => {
    const position = findPosition();
    if (position !== undefined && position.position_s !== savedS) {
      savedS = position.position_s;
      const url = `/api/titles/${encodeURIComponent(titleId)}/position`;
      postJson(url, position, { keepalive: true }).catch(() => (savedS = undefined));
    }
  };
  video.addEventListener("pause", savePosition);
  document.addEventListener("visibilitychange", savePosition);
  addEventListener("pagehide", savePosition);
  setInterval(savePosition, SAVE_INTERVAL_MS * (0.5 + Math.random() / 2));
}
