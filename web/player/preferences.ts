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

/** Returns the saved mode, unless the page's own exposes the viewer less. */
function loadMode(): string {
  const savedMode = localStorage.getItem(STORAGE_KEY) ?? choices.value;
  return MODES_BY_EXPOSURE.find((mode) => mode === savedMode || mode === choices.value) ?? "relay";
}

/** `previousMode` is the mode of a page that has reloaded itself. */
export function initializePreferences(
  handleChange: () => void,
  previousMode?: ConnectionMode,
): void {
  form.addEventListener("change", handleChange);
  choices.value = previousMode ?? choices.value;
  try {
    const savedMode = localStorage.getItem(STORAGE_KEY) ?? "direct";
    choices.value = previousMode === undefined ? savedMode : loadMode();
  } catch {
    // The browser blocks site data. A link still plays, and the choice lasts for this page only.
    return;
  }
  form.addEventListener("change", () => {
    localStorage.setItem(STORAGE_KEY, choices.value);
  });
  // A choice on another page may restrict this page's connections, but never extend them.
  const applySavedMode = () => {
    const mode = loadMode();
    if (mode !== choices.value) {
      choices.value = mode;
      handleChange();
    }
  };
  addEventListener("storage", applySavedMode);
  addEventListener("pageshow", applySavedMode);
}
