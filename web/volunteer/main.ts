// The volunteer page. Nothing connects or is stored before the volunteer consents.

import { getElement, removeScriptError } from "../shared/dom";
import { formatError } from "../shared/format";
import { eraseStore, Session } from "./session";
import { loadSettings, saveSettings } from "./settings";
import { renderState, showError } from "./view";

const REFRESH_INTERVAL_MS = 500;
const OPTIONAL_LIMIT_NAMES = ["uploadMbitS", "downloadMbitS", "dailyGb"] as const;

const limitsForm = getElement("limits", HTMLFormElement);
const eraseDialog = getElement("erase-dialog", HTMLDialogElement);
let session: Session | undefined;

async function refreshView(): Promise<void> {
  const polledSession = session;
  const state = await polledSession?.getState();
  if (polledSession === session) {
    renderState(state, loadSettings().mode);
  }
}

/** Makes this page follow the settings, which another page of the profile may have changed. */
async function applySettings(): Promise<void> {
  const settings = loadSettings();
  for (const name of ["diskGb", ...OPTIONAL_LIMIT_NAMES] as const) {
    getElement(name, HTMLInputElement).value = String(settings[name] ?? "");
  }
  if (settings.mode === "off") {
    session?.stop();
    session = undefined;
  } else {
    session ??= new Session();
    await session.applySettings();
  }
  await refreshView();
}

async function saveLimits(): Promise<void> {
  if (!limitsForm.reportValidity()) {
    return;
  }
  saveSettings({ diskGb: getElement("diskGb", HTMLInputElement).valueAsNumber });
  for (const name of OPTIONAL_LIMIT_NAMES) {
    const input = getElement(name, HTMLInputElement);
    saveSettings({ [name]: input.value === "" ? undefined : input.valueAsNumber });
  }
  await session?.applySettings();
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
  saveSettings({ mode: "off" });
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
