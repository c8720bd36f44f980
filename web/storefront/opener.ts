// A title's page in the window that an embedded player has opened.

import { getElement } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { showError } from "./common";

/** The frame closes this window sooner, unless it is gone. */
const CLOSE_TIMEOUT_MS = 2000;

/** Makes "Watch now" pass the viewer's token to the frame. No other origin can receive it. */
export function returnToOpener(): void {
  const link = getElement("watch", HTMLAnchorElement);
  link.onclick = (event) => {
    const frame = opener as Window | null;
    // On a site with an opener policy, the film plays in this window.
    if (frame !== null) {
      event.preventDefault();
      fetchJson<{ code: string }>("api/recovery").then(({ code }) => {
        frame.postMessage(code, location.origin);
        setTimeout(() => location.assign(link.href), CLOSE_TIMEOUT_MS);
      }, showError);
    }
  };
}
