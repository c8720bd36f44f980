// The volunteer page. Nothing connects or is stored before the volunteer consents.

import { getElement, removeScriptError, setText } from "../shared/dom";
import { scheduleUpgrade } from "../shared/upgrade";
import { formatError } from "../shared/format";
import { eraseStore, Session } from "./session";
import { eraseSettings, loadSettings, saveSettings } from "./settings";
import { renderState, showError } from "./view";

const REFRESH_INTERVAL_MS = 500;
const LIMIT_NAMES = ["diskGb", "uploadMbitS", "downloadMbitS", "dailyGb"] as const;

const limitsForm = getElement("limits", HTMLFormElement);
const eraseDialog = getElement("erase-dialog", HTMLDialogElement);
let session: Session | undefined;

async function refreshView(): Promise<void> {
  const polledSession = session;
  const state = await polledSession?.getState();
  if (polledSession !== session) {
    return;
  }
  renderState(state, loadSettings());
  if (state?.kind === "running" && state.status.is_upgrade_required) {
    // The jitter spreads the reloads of all volunteers, which share the routers' uplinks.
    scheduleUpgrade({ configUrl: "config.json", maxJitterMs: 10_000 });
  }
  if (state?.kind === "running" && state.status.is_store_cleared) {
    // A new session starts with an empty store, unless the consent was cleared too.
    stopSession();
    await applySettings();
  }
}

function stopSession(): void {
  session?.stop();
  session = undefined;
}

/** Makes this page follow the settings, which another page of the profile may have changed. */
async function applySettings(): Promise<void> {
  const settings = loadSettings();
  for (const name of LIMIT_NAMES) {
    getElement(name, HTMLInputElement).value = String(settings[name] ?? "");
  }
  setText("limits-error", "");
  if (settings.mode === "off") {
    stopSession();
  } else {
    session ??= new Session();
    session.applySettings();
  }
  await refreshView();
}

/** Applies every valid field, and names the others. */
function saveLimits(): void {
  const errors = [];
  for (const name of LIMIT_NAMES) {
    const input = getElement(name, HTMLInputElement);
    if (input.validity.valid) {
      saveSettings({ [name]: input.value === "" ? undefined : input.valueAsNumber });
    } else {
      const label = input.labels?.[0]?.textContent.trim() ?? name;
      errors.push(
        `${label} stays ${loadSettings()[name] ?? "unlimited"}. ${input.validationMessage}`,
      );
    }
  }
  setText("limits-error", errors.join(" "));
  session?.applySettings();
}

async function startVolunteering(): Promise<void> {
  if (limitsForm.reportValidity()) {
    saveSettings({ mode: "running" });
    // The tab works without persistence, so the answer does not matter.
    void navigator.storage.persist();
    await applySettings();
    getElement("pause", HTMLButtonElement).focus();
  }
}

async function togglePause(): Promise<void> {
  saveSettings({ mode: loadSettings().mode === "paused" ? "running" : "paused" });
  await applySettings();
}

async function stopAndErase(): Promise<void> {
  eraseDialog.close();
  eraseSettings();
  await applySettings();
  await eraseStore();
  getElement("erased", HTMLElement).hidden = false;
  getElement("start", HTMLButtonElement).focus();
}

function addHandler(target: EventTarget, type: string, handle: () => Promise<void> | void): void {
  target.addEventListener(type, () => {
    (async () => handle())().catch((error: unknown) => showError(formatError(error)));
  });
}

function reportHeightToParent(): void {
  document.body.classList.add("embedded");
  new ResizeObserver(() => {
    parent.postMessage({ blindcastHeight: document.body.offsetHeight }, "*");
  }).observe(document.body);
}

async function startPage(): Promise<void> {
  if (parent !== window) {
    reportHeightToParent();
  }
  if (!isSecureContext) {
    throw new Error("This page needs HTTPS, because browsers give storage only to secure pages.");
  }
  try {
    await navigator.storage.getDirectory();
    loadSettings();
  } catch {
    limitsForm.hidden = true;
    getElement(parent === window ? "no-storage" : "no-frame-storage", HTMLElement).hidden = false;
    return;
  }
  const handlersByButton = {
    start: startVolunteering,
    pause: togglePause,
    reload: () => location.reload(),
    erase: () => eraseDialog.showModal(),
    "erase-cancel": () => eraseDialog.close(),
    "erase-confirm": stopAndErase,
  };
  for (const [id, handle] of Object.entries(handlersByButton)) {
    addHandler(getElement(id, HTMLButtonElement), "click", handle);
  }
  addHandler(limitsForm, "change", saveLimits);
  addHandler(window, "storage", applySettings);
  await applySettings();
  setInterval(() => void refreshView(), REFRESH_INTERVAL_MS);
}

removeScriptError();
startPage().catch((error: unknown) => showError(formatError(error)));
