// Links that name a time, as `?t=754`, `?t=12:34` or `?t=12m34s`. The fragment holds the keys.

import { getElement, setText } from "../shared/dom";
import { translate } from "../shared/translate";

const TIME_PATTERNS = [
  /^(?:(\d+)h)?(?:(\d+)m)?(?:(\d+(?:\.\d+)?)s?)?$/,
  /^(?:(\d+):)?(\d+):(\d\d(?:\.\d+)?)$/,
];

/** Returns the seconds that the page's URL names, if they are valid. */
export function parseLinkedTime(): number | undefined {
  const text = new URLSearchParams(location.search).get("t");
  const match = text && TIME_PATTERNS.map((pattern) => pattern.exec(text)).find(Boolean);
  if (!match) {
    return undefined;
  }
  const [, hours = 0, minutes = 0, seconds = 0] = match;
  return 3600 * Number(hours) + 60 * Number(minutes) + Number(seconds);
}

/** Makes a reload resume where the viewer has stopped, instead of at the linked time. */
export function removeLinkedTime(): void {
  const url = new URL(location.href);
  url.searchParams.delete("t");
  history.replaceState(history.state, "", url);
}

export function attachTimeLink(getTime: () => number): void {
  const button = getElement("copy-link", HTMLButtonElement);
  const label = button.textContent;
  button.hidden = !("clipboard" in navigator);
  button.onblur = () => setText("copy-link", label);
  button.onclick = () => {
    const url = new URL(location.href);
    url.searchParams.set("t", String(Math.floor(getTime())));
    navigator.clipboard.writeText(url.href).then(
      () => setText("copy-link", translate("Copied")),
      () => setText("copy-link", translate("The browser refused to copy it")),
    );
  };
}
