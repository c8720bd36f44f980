// The viewer's choices about direct connections. Sharing and relay-only mode are both opt-in.

import { getElement } from "../shared/dom";

const STORAGE_KEY = "blindcast.player.connection.v1";

export type ConnectionMode = "direct" | "sharing" | "relay";

const form = getElement("connection", HTMLFormElement);
const choices = form.elements.namedItem("mode") as RadioNodeList;

export function getConnectionMode(): ConnectionMode {
  return choices.value as ConnectionMode;
}

export function initializePreferences(handleChange: () => void): void {
  form.addEventListener("change", handleChange);
  try {
    choices.value = localStorage.getItem(STORAGE_KEY) ?? "direct";
  } catch {
    // The browser blocks site data. A link still plays, and the choice lasts for this page only.
    return;
  }
  form.addEventListener("change", () => {
    localStorage.setItem(STORAGE_KEY, choices.value);
  });
}
