// Holds one of a rental's devices while the film plays. An outage of the storefront stops no playback.

import { fetchJson, HttpError } from "../shared/http";

/** A third of the storefront's lease. */
const RENEWAL_INTERVAL_MS = 60_000;
/** A player without a lease asks this often whether later devices or a lower limit require one. */
const CHECK_INTERVAL_MS = 10 * RENEWAL_INTERVAL_MS;
const HTTP_CONFLICT = 409;

export function isDeviceRefusal(error: unknown): error is HttpError {
  return error instanceof HttpError && error.status === HTTP_CONFLICT;
}

export function holdDeviceLease(
  titleId: string,
  video: HTMLVideoElement,
  isNeeded: () => boolean,
  handleRefusal: (error: HttpError) => void,
): void {
  let isRequired = false;
  const sendRequest = (method: string) => {
    const url = `/api/titles/${encodeURIComponent(titleId)}/device`;
    fetchJson<{ needs_device_lease?: boolean }>(url, { method, keepalive: true }).then(
      (reply) => (isRequired = reply.needs_device_lease ?? isRequired),
      (error: unknown) => {
        if (isDeviceRefusal(error)) {
          isRequired = true;
          handleRefusal(error);
        }
      },
    );
  };
  const hasLease = () => isRequired || isNeeded();
  video.addEventListener("play", () => hasLease() && sendRequest("PUT"));
  addEventListener("pagehide", () => hasLease() && sendRequest("DELETE"));
  setInterval(() => !video.paused && hasLease() && sendRequest("PUT"), RENEWAL_INTERVAL_MS);
  setInterval(() => !video.paused && !hasLease() && sendRequest("PUT"), CHECK_INTERVAL_MS);
}
