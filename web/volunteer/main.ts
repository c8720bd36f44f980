// The volunteer page. Nothing connects or is stored before the volunteer consents.

import "../shared/localize-page";

import { parseDecimal, validateDecimalInput } from "../shared/decimal-input";
import { getElement, removeScriptError, setText } from "../shared/dom";
import { scheduleUpgrade } from "../shared/upgrade";
import { formatError } from "../shared/format";
import { fetchJson } from "../shared/http";
import { translate } from "../shared/translate";
import { isAllowance, renderAllowance, watchAllowance } from "./allowance";
import {
  getConsentCode,
  getEmbeddingSite,
  getProposedLimits,
  redeemConsentCode,
  requestConsent,
  sendConsent,
} from "./consent-window";
import { hasStoreDirectory } from "./directory";
import { eraseStore, Session } from "./session";
import { eraseSettings, getSettings, type Limits, loadSettings, saveSettings } from "./settings";
import { renderState, showError } from "./view";

const REFRESH_INTERVAL_MS = 500;
const LIMIT_NAMES = ["diskGb", "uploadMbitS", "downloadMbitS", "dailyGb"] as const;

const limitsForm = getElement("limits", HTMLFormElement);
const eraseDialog = getElement("erase-dialog", HTMLDialogElement);
let session: Session | undefined;
let isDiskLimitTyped = false;

async function refreshView(): Promise<void> {
  const polledSession = session;
  const state = await polledSession?.getState();
  if (polledSession !== session) {
    return;
  }
  renderState(state, getSettings());
  if (state?.kind === "running" && state.status.is_upgrade_required) {
    // The jitter spreads the reloads of all volunteers, which share the routers' uplinks.
    scheduleUpgrade({ configUrl: "config.json", maxJitterMs: 10_000 });
  }
  if (state?.kind === "running" && state.status.is_store_cleared) {
    // A new session starts with an empty store, unless the consent was cleared too.
    stopSession();
    await reloadSettings();
  }
}

function stopSession(): void {
  session?.stop();
  session = undefined;
}

/** The form is hidden until the first call, which would overwrite what was entered before. */
function fillLimitsForm(
  limits: Partial<Limits>,
  names: readonly (keyof Limits)[] = LIMIT_NAMES,
): void {
  limitsForm.hidden = false;
  renderAllowance(limits.dailyGb);
  for (const name of names) {
    const input = getElement(name, HTMLInputElement);
    input.value = String(limits[name] ?? "");
    validateDecimalInput(input);
  }
}

/** Returns the values of the valid fields. */
function readLimitsForm(): Partial<Limits> {
  const inputs = LIMIT_NAMES.map((name) => getElement(name, HTMLInputElement));
  return Object.fromEntries(
    inputs
      .filter(validateDecimalInput)
      .map(({ id, value }) => [id, value === "" ? undefined : parseDecimal(value)]),
  );
}

/** Follows a change by another page of the profile, or by the browser. */
async function reloadSettings(): Promise<void> {
  await loadSettings();
  await applySettings();
}

async function applySettings(): Promise<void> {
  const settings = getSettings();
  fillLimitsForm(settings);
  isDiskLimitTyped = settings.isDiskLimitTyped === true;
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
async function saveLimits(): Promise<void> {
  const errors = [];
  for (const name of LIMIT_NAMES) {
    const input = getElement(name, HTMLInputElement);
    if (!validateDecimalInput(input)) {
      const label = input.labels?.[0]?.textContent.trim() ?? name;
      const value = getSettings()[name];
      errors.push(
        value === undefined
          ? translate("{label} stays unlimited.", { label })
          : translate("{label} stays {value}.", { label, value }),
        input.validationMessage,
      );
    }
  }
  setText("limits-error", errors.join(" "));
  const limits = readLimitsForm();
  // The limits do not wait for the disk.
  session?.applySettings({ ...getSettings(), ...limits });
  await saveSettings({ ...limits, isDiskLimitTyped });
  session?.applySettings();
}

/** Returns the limits, or shows which field is invalid. */
function validateLimitsForm(): Limits | undefined {
  const limits = readLimitsForm();
  return limitsForm.reportValidity() ? (limits as Limits) : undefined;
}

async function handleStartClick(): Promise<void> {
  const limits = validateLimitsForm();
  if (limits === undefined) {
    return;
  }
  if (parent === window) {
    await startVolunteering(limits);
  } else {
    const handleConsent = (accepted: Limits) => runAction(() => startVolunteering(accepted));
    // A blocked window and one without an opener cannot be told apart.
    const canAnswer = requestConsent(limits, handleConsent);
    getElement("no-frame-storage", HTMLElement).hidden = canAnswer;
    getElement("code-entry", HTMLElement).hidden = canAnswer;
  }
}

async function submitConsentCode(): Promise<void> {
  // The visitor may have changed the limits since the consent window opened.
  const limits = validateLimitsForm();
  if (limits === undefined) {
    return;
  }
  const input = getElement("entered-code", HTMLInputElement);
  const isRedeemed = redeemConsentCode(input.value);
  input.value = "";
  setText(
    "code-error",
    isRedeemed ? "" : translate("That is not the code of the window that opened last."),
  );
  if (isRedeemed) {
    getElement("no-frame-storage", HTMLElement).hidden = true;
    getElement("code-entry", HTMLElement).hidden = true;
    await startVolunteering(limits);
  }
}

async function startVolunteering(limits: Limits): Promise<void> {
  await saveSettings({ ...limits, isDiskLimitTyped, mode: "running" });
  // The tab works without persistence, so the answer does not matter.
  void navigator.storage.persist();
  await applySettings();
  getElement("pause", HTMLButtonElement).focus();
}

function startConsentWindow(proposed: Limits): void {
  fillLimitsForm(proposed);
  renderState(undefined, { ...proposed, mode: "off" });
  setText("site-origin", getEmbeddingSite() ?? translate("Another site"));
  getElement("embedding-site", HTMLElement).hidden = false;
  const code = getConsentCode();
  if (code !== undefined) {
    // A code cannot return other limits.
    getElement("allowance", HTMLFieldSetElement).disabled = true;
    LIMIT_NAMES.forEach((name) => (getElement(name, HTMLInputElement).readOnly = true));
    addHandler(getElement("start", HTMLButtonElement), "click", () => {
      setText("consent-code", code);
      getElement("code-display", HTMLElement).hidden = false;
    });
    return;
  }
  addHandler(getElement("start", HTMLButtonElement), "click", () => {
    const limits = validateLimitsForm();
    if (limits !== undefined && !sendConsent(limits)) {
      throw new Error(
        translate("The site that opened this window is closed. Open it again to volunteer."),
      );
    }
  });
}

async function togglePause(): Promise<void> {
  const { mode } = getSettings();
  if (mode !== "off") {
    await saveSettings({ mode: mode === "paused" ? "running" : "paused" });
  }
  await applySettings();
}

function confirmErasure(cancelLabel: string): void {
  setText("erase-cancel", cancelLabel);
  eraseDialog.showModal();
}

async function stopAndErase(): Promise<void> {
  eraseDialog.close();
  await eraseSettings();
  await applySettings();
  const notice = getElement("erasing", HTMLElement);
  notice.hidden = false;
  await eraseStore().finally(() => (notice.hidden = true));
  getElement("remaining-store", HTMLElement).hidden = true;
  getElement("erased", HTMLElement).hidden = false;
  getElement("start", HTMLButtonElement).focus();
}

function runAction(act: () => Promise<void> | void): void {
  (async () => act())().catch((error: unknown) => showError(formatError(error)));
}

function addHandler(target: EventTarget, type: string, handle: () => Promise<void> | void): void {
  target.addEventListener(type, () => runAction(handle));
}

function reportHeightToParent(): void {
  document.body.classList.add("embedded");
  new ResizeObserver(() => {
    parent.postMessage({ blindcastHeight: document.body.offsetHeight }, "*");
  }).observe(document.body);
}

/** A volunteer keeps this tab open, so the films open in another. */
async function showStorefrontLink(): Promise<void> {
  const { storefront_url: url } = await fetchJson<{ storefront_url?: string | null }>(
    "config.json",
  );
  if (url?.startsWith("http")) {
    const link = getElement("storefront-link", HTMLAnchorElement);
    Object.assign(link, { href: url, target: "_blank", hidden: false });
  }
}

async function startPage(): Promise<void> {
  if (parent !== window) {
    reportHeightToParent();
  }
  if (!isSecureContext) {
    throw new Error(
      translate("This page needs HTTPS, because browsers give storage only to secure pages."),
    );
  }
  watchAllowance((allowance) => {
    // After the start a choice applies at once, so it leaves a typed disk limit unchanged.
    if (session === undefined) {
      fillLimitsForm(allowance, ["diskGb", "dailyGb"]);
      isDiskLimitTyped = false;
      return;
    }
    // Earlier releases did not record it.
    isDiskLimitTyped ||= !isAllowance(readLimitsForm());
    fillLimitsForm(allowance, isDiskLimitTyped ? ["dailyGb"] : ["diskGb", "dailyGb"]);
    runAction(saveLimits);
  });
  addHandler(getElement("diskGb", HTMLInputElement), "input", () => void (isDiskLimitTyped = true));
  addHandler(limitsForm, "input", () => renderAllowance(readLimitsForm().dailyGb));
  const proposedLimits = getProposedLimits();
  if (proposedLimits !== undefined) {
    startConsentWindow(proposedLimits);
    return;
  }
  // The page works without the link.
  showStorefrontLink().catch(() => undefined);
  try {
    await navigator.storage.getDirectory();
    await loadSettings();
  } catch {
    getElement(parent === window ? "no-storage" : "no-frame-storage", HTMLElement).hidden = false;
    return;
  }
  // The page was closed while it was erasing.
  getElement("remaining-store", HTMLElement).hidden =
    getSettings().mode !== "off" || !(await hasStoreDirectory());
  const handlersByButton = {
    start: handleStartClick,
    pause: togglePause,
    reload: () => location.reload(),
    erase: () => confirmErasure(translate("Keep volunteering")),
    "erase-remaining": () => confirmErasure(translate("Keep the packs")),
    "erase-cancel": () => eraseDialog.close(),
    "erase-confirm": stopAndErase,
  };
  for (const [id, handle] of Object.entries(handlersByButton)) {
    addHandler(getElement(id, HTMLButtonElement), "click", handle);
  }
  const codeForm = getElement("code-entry", HTMLFormElement);
  codeForm.addEventListener("submit", (event) => event.preventDefault());
  addHandler(codeForm, "submit", submitConsentCode);
  addHandler(limitsForm, "change", saveLimits);
  addHandler(window, "storage", reloadSettings);
  await reloadSettings();
  setInterval(() => void refreshView(), REFRESH_INTERVAL_MS);
}

removeScriptError();
startPage().catch((error: unknown) => showError(formatError(error)));
