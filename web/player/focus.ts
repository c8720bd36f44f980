// Keeps the keyboard focus in the player when the focused element is hidden or removed.

import { getElement } from "../shared/dom";

const player = getElement("player", HTMLElement);

let lastFocused: Element = document.body;
document.addEventListener("focusin", ({ target }) => (lastFocused = target as Element));

/** Shortcuts apply there, and Tab continues with the player's first control. */
export function focusPlayer(): void {
  player.focus({ preventScroll: true });
}

/** Call it after each change of the page. */
export function restoreFocus(): void {
  if (!lastFocused.isConnected || lastFocused.closest("[hidden], dialog:not([open])") !== null) {
    focusPlayer();
  }
}
