// The viewer's choices about direct connections. Sharing and relay-only mode are both opt-in.

import { getElement } from "../shared/dom";

const STORAGE_KEY = "blindcast.player.connection.v1";

export type ConnectionMode = "direct" | "sharing" | "relay";

const MODES_BY_EXPOSURE = ["relay", "direct", "sharing"];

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
  // A choice on another page may restrict this page's connections, but never extend them.
  const applySavedMode = () => {
    const savedMode = localStorage.getItem(STORAGE_KEY) ?? choices.value;
    if (MODES_BY_EXPOSURE.indexOf(savedMode) < MODES_BY_EXPOSURE.indexOf(choices.value)) {
      choices.value = savedMode;
      handleChange();
    }
  };
  addEventListener("storage", applySavedMode);
  addEventListener("pageshow", applySavedMode);
}
