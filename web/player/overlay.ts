// The message that covers the picture whenever it does not move for a reason other than a pause.

import { getElement, setText } from "../shared/dom";

export interface OverlayContent {
  kind: "loading" | "start" | "message" | "error";
  heading?: string;
  detail?: string;
  action?: { label: string; run: () => void };
}

const overlay = getElement("overlay", HTMLElement);
const button = getElement("overlay-action", HTMLButtonElement);

export function renderOverlay(content: OverlayContent | undefined): void {
  overlay.hidden = content === undefined;
  overlay.dataset.kind = content?.kind ?? "";
  setText("overlay-heading", content?.heading ?? "");
  setText("overlay-detail", content?.detail ?? "");
  setText("overlay-action", content?.action?.label ?? "");
  button.hidden = content?.action === undefined;
  button.onclick = content?.action?.run ?? null;
}
