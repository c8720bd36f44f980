// An embedding site can hide, cover or crop its frame, so a click in a frame is no consent.
// The frame opens this page in a top-level window, which returns the limits that were accepted.
//
// On a site with `Cross-Origin-Opener-Policy: same-origin`, that window has no opener, and storage
// is partitioned, so it cannot reach the frame. After the consent it shows a code, which the visitor
// enters in the frame. The site can read neither the frame nor the window's URL.

import type { Limits } from "./settings";

const WINDOW_NAME = "blindcast-consent";
const CODE_PARAMETER = "code";
const SITE_PARAMETER = "site";
const CODE_DIGIT_COUNT = 6;

let consentWindow: Window | null = null;
let pendingCode: string | undefined;

function generateCode(): string {
  const values = crypto.getRandomValues(new Uint32Array(CODE_DIGIT_COUNT));
  return Array.from(values, (value) => value % 10).join("");
}

/** Firefox may lack `ancestorOrigins`, and a site can withhold the referrer. */
function findTopOrigin(): string {
  const origins = Array.from((location as Partial<Location>).ancestorOrigins ?? []);
  return origins.at(-1) ?? document.referrer;
}

/** Returns the host of the site whose frame has opened this consent window, if it is known. */
export function getEmbeddingSite(): string | undefined {
  const url = new URLSearchParams(location.hash.slice(1)).get(SITE_PARAMETER) ?? "";
  return URL.canParse(url) ? new URL(url).host : undefined;
}

/** Returns false if no window opens that can answer. `handleConsent` may never be called. */
export function requestConsent(limits: Limits, handleConsent: (limits: Limits) => void): boolean {
  const code = generateCode();
  pendingCode = code;
  const query = new URLSearchParams({ [WINDOW_NAME]: JSON.stringify(limits) });
  const fragment = new URLSearchParams({
    [CODE_PARAMETER]: code,
    [SITE_PARAMETER]: findTopOrigin(),
  });
  consentWindow?.close();
  const url = `./?${query.toString()}#${fragment.toString()}`;
  consentWindow = open(url, "_blank", "popup,width=1000,height=860");
  window.onmessage = ({ source, origin, data }: MessageEvent<Limits>) => {
    if (source === consentWindow && origin === location.origin) {
      consentWindow?.close();
      pendingCode = undefined;
      handleConsent(data);
    }
  };
  return consentWindow !== null;
}

/** Returns true, once, if `code` is that of the consent window that opened last. */
export function redeemConsentCode(code: string): boolean {
  if (pendingCode !== code.trim()) {
    return false;
  }
  pendingCode = undefined;
  return true;
}

/** Returns the frame's limits if this page is a consent window. */
export function getProposedLimits(): Limits | undefined {
  const text = new URLSearchParams(location.search).get(WINDOW_NAME);
  return text === null || parent !== window ? undefined : (JSON.parse(text) as Limits);
}

/** Returns the frame's code if this consent window has no opener. */
export function getConsentCode(): string | undefined {
  const code = new URLSearchParams(location.hash.slice(1)).get(CODE_PARAMETER);
  return opener === null && code !== null ? code : undefined;
}

/** Returns false if the frame is gone. */
export function sendConsent(limits: Limits): boolean {
  const frame = opener as Window | null;
  frame?.postMessage(limits, location.origin);
  return frame !== null && !frame.closed;
}
