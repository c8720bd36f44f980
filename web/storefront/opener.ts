// A title's page in the window that an embedded player has opened, and in the tabs that it opens.

import { getElement } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { showError } from "./common";

/** The frame closes this window sooner, unless it is gone. */
const CLOSE_TIMEOUT_MS = 2000;

/** No other origin can receive the token. */
async function sendToken(frame: Window): Promise<void> {
  const { code } = await fetchJson<{ code: string }>("api/recovery");
  frame.postMessage(code, location.origin);
}

/** Returns no channel if the browser blocks site data. */
function openChannel(titleId: string): BroadcastChannel | undefined {
  try {
    return new BroadcastChannel(`blindcast.watch.${titleId}`);
  } catch {
    return undefined;
  }
}

/**
 * Makes "Watch now" pass the viewer's token to the frame. A payment returns to another tab, which
 * has no reference to the frame, so that tab tells the frame's window of the click.
 */
export function attachWatchLink(titleId: string, isOpenedByFrame: boolean): void {
  const link = getElement("watch", HTMLAnchorElement);
  const channel = openChannel(titleId);
  // On a site with an opener policy, the film plays in this window.
  const frame = isOpenedByFrame ? (opener as Window | null) : null;
  if (frame === null) {
    link.onclick = () => channel?.postMessage(null);
    return;
  }
  channel?.addEventListener("message", () => void sendToken(frame).catch(showError));
  link.onclick = (event) => {
    event.preventDefault();
    sendToken(frame).then(
      () => setTimeout(() => location.assign(link.href), CLOSE_TIMEOUT_MS),
      showError,
    );
  };
}
