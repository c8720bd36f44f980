// Sign-in and polling. The token arrives in the URL fragment, which no request contains.

import { getElement, removeScriptError } from "../shared/dom";
import { formatError } from "../shared/format";
import { createCharts } from "./charts";
import type { Overview } from "./overview";
import { renderDisconnection, renderOverview } from "./view";

const POLL_INTERVAL_MS = 2500;
const REQUEST_TIMEOUT_MS = 10_000;
const TOKEN_KEY = "operator-token";

const errorNotice = getElement("error", HTMLElement);
const content = getElement("content", HTMLElement);
const signInForm = getElement("sign-in", HTMLFormElement);
const signOutButton = getElement("sign-out", HTMLButtonElement);
const spanSelect = getElement("span", HTMLSelectElement);
const setPoints = createCharts(getElement("charts", HTMLElement));

/** Identifies the current polling loop; an earlier one ends when it sees another value. */
let generation = 0;

function showView(view: "sign-in" | "loading" | "content"): void {
  signInForm.hidden = view !== "sign-in";
  signOutButton.hidden = view === "sign-in";
  getElement("loading", HTMLElement).hidden = view !== "loading";
  content.hidden = view !== "content";
}

function signOut(reason: string): void {
  generation += 1;
  sessionStorage.removeItem(TOKEN_KEY);
  errorNotice.textContent = reason;
  showView("sign-in");
}

async function pollOverview(token: string): Promise<void> {
  const ownGeneration = ++generation;
  while (ownGeneration === generation) {
    try {
      const response = await fetch(`../api/v1/overview?span=${spanSelect.value}`, {
        headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      const body = (await response.json()) as Overview | { error: string };
      if (ownGeneration !== generation) {
        return;
      } else if (!("error" in body)) {
        errorNotice.textContent = "";
        showView("content");
        renderOverview(body);
        setPoints(body.points);
      } else if (response.status === 401) {
        signOut(`Not signed in: ${body.error}.`);
      } else {
        throw new Error(body.error);
      }
    } catch (error) {
      if (ownGeneration !== generation) {
        return;
      }
      renderDisconnection();
      errorNotice.textContent = `This router does not answer, so the cluster's state is unknown: ${formatError(error)}`;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function startPolling(): void {
  if (location.hash.length > 1) {
    sessionStorage.setItem(TOKEN_KEY, location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null) {
    showView("sign-in");
    return;
  }
  if (content.hidden) {
    showView("loading");
  }
  void pollOverview(token);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = getElement("token", HTMLInputElement).value.trim();
  sessionStorage.setItem(TOKEN_KEY, text.slice(text.lastIndexOf("#") + 1));
  signInForm.reset();
  startPolling();
});
signOutButton.addEventListener("click", () => signOut(""));
spanSelect.addEventListener("change", startPolling);
addEventListener("hashchange", startPolling);
removeScriptError();
startPolling();
