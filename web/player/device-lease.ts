// Holds one of a rental's devices while the film plays. An outage of the storefront stops no playback.

import { fetchJson, HttpError } from "../shared/http";

/** A third of the storefront's lease. */
const RENEWAL_INTERVAL_MS = 60_000;
const HTTP_CONFLICT = 409;

export function holdDeviceLease(
  titleId: string,
  video: HTMLVideoElement,
  isNeeded: () => boolean,
  handleRefusal: (error: HttpError) => void,
): void {
  const sendRequest = (method: string) => {
    if (isNeeded()) {
      const url = `/api/titles/${encodeURIComponent(titleId)}/device`;
      fetchJson(url, { method, keepalive: true }).catch((error: unknown) => {
        if (error instanceof HttpError && error.status === HTTP_CONFLICT) {
          handleRefusal(error);
        }
      });
    }
  };
  video.addEventListener("play", () => sendRequest("PUT"));
  addEventListener("pagehide", () => sendRequest("DELETE"));
  setInterval(() => !video.paused && sendRequest("PUT"), RENEWAL_INTERVAL_MS);
}
