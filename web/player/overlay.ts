// The message that covers the picture whenever it does not move for a reason other than a pause.

import { getElement, setText } from "../shared/dom";

interface OverlayAction {
  label: string;
  run: () => void;
}

export interface OverlayContent {
  kind: "loading" | "start" | "countdown" | "message" | "error";
  heading?: string;
  detail?: string;
  action?: OverlayAction;
  alternative?: OverlayAction;
}

const overlay = getElement("overlay", HTMLElement);

function renderButton(id: string, action: OverlayAction | undefined): void {
  const button = getElement(id, HTMLButtonElement);
  setText(id, action?.label ?? "");
  button.hidden = action === undefined;
  button.onclick = action?.run ?? null;
}

export function renderOverlay(content: OverlayContent | undefined): void {
  overlay.hidden = content === undefined;
  overlay.dataset.kind = content?.kind ?? "";
  // A screen reader would otherwise announce every second.
  getElement("overlay-heading", HTMLElement).ariaLive =
    content?.kind === "countdown" ? "off" : null;
  setText("overlay-heading", content?.heading ?? "");
  setText("overlay-detail", content?.detail ?? "");
  renderButton("overlay-action", content?.action);
  renderButton("overlay-alternative", content?.alternative);
}
