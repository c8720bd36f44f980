// Starts Studio, and shows the view that the URL's fragment names.

import { startNodeWorker } from "../driver/node-worker";
import { createElement, getElement, removeScriptError, setText } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { Account, hasStoredKey } from "./account";
import {
  type Content,
  createBlock,
  createButton,
  createText,
  describeError,
  showResultCard,
} from "./controls";
import { removeUnusedDownloads } from "./downloads";
import { findFocusedField, isolateField, restoreFocus } from "./focused-field";
import { removeAllTemporaryFiles, type Session, type StudioConfig } from "./session";
import { Transfers } from "./transfers";
import { UnsavedInput } from "./unsaved-input";
import type { ViewContext } from "./views/context";
import { createCoProductionPage } from "./views/co-productions";
import { createEarningsPage } from "./views/earnings";
import { createFilmPage } from "./views/film";
import { createLibrary } from "./views/library";
import type { StudioWorker } from "./worker";

const view = getElement("view", HTMLElement);
const navigation = getElement("navigation", HTMLElement);

function showError(error: unknown): void {
  setText("error", describeError(error));
}

/** `editableField` accepts input while the rest of the view is inert. */
function setLoading(isLoading: boolean, editableField?: HTMLInputElement): void {
  view.inert = isLoading && !editableField;
  if (editableField) {
    isolateField(view, editableField);
  }
  setText("loading", isLoading ? "Waiting for the cooperative…" : "");
}

function getInvitationLink(): string | undefined {
  return location.hash.startsWith("#invitation=") ? location.href : undefined;
}

async function fetchConfig(): Promise<StudioConfig> {
  const { router_urls, storefront_url } = await fetchJson<Partial<StudioConfig>>("config.json");
  if (!Array.isArray(router_urls) || router_urls.length === 0 || !storefront_url) {
    throw new Error(
      'config.json must contain a non-empty array "router_urls" and a "storefront_url"',
    );
  }
  return { router_urls, storefront_url };
}

async function showViews(account: Account, session: Session): Promise<void> {
  const getPath = () => location.hash.slice(1).split("/");
  // So that no typing is interrupted, a view with a form follows only a track of its own film.
  const transfers = new Transfers(session, getElement("transfers", HTMLElement), (editedId) => {
    const [section, titleId, tab] = getPath();
    if (section !== "account" && (!tab || (tab === "edit" && titleId === editedId))) {
      void refreshView();
    }
  });
  /** An action may end after the member has opened another view, which must stay as it is. */
  const bindRefresh = (
    signal: AbortSignal,
    getHeading: () => string,
  ): ViewContext["refreshView"] => {
    const { hash } = location;
    return async (message, tone = "ok") => {
      if (!signal.aborted || hash === location.hash) {
        await refreshView(message, tone);
      } else if (message) {
        showResultCard(getHeading(), message, tone);
      }
    };
  };
  const createView = async (
    [section, titleId, tab]: string[],
    signal: AbortSignal,
  ): Promise<Content[]> => {
    if (section === "account") {
      return account.createSettings(session);
    }
    const getHeading = () => titles.find(({ id }) => id === titleId)?.name ?? "Studio";
    const refreshView = bindRefresh(signal, getHeading);
    const titles = await session.listTitles();
    unsavedInput.discardViews((hash) => {
      const filmId = /^#films\/([^/]+)/.exec(hash)?.[1];
      return filmId !== undefined && titles.every(({ id }) => id !== filmId);
    });
    const context = { session, transfers, signal, refreshView, titles };
    if (section === "earnings") {
      return createEarningsPage(context);
    }
    if (section === "co-productions") {
      return createCoProductionPage(context, titleId, tab);
    }
    return titleId ? createFilmPage(context, titleId, tab) : createLibrary(context);
  };
  let viewController = new AbortController();
  const unsavedInput = new UnsavedInput(view);
  async function refreshView(message = "", tone = "ok"): Promise<void> {
    viewController.abort();
    const { signal } = (viewController = new AbortController());
    for (const link of navigation.querySelectorAll("a")) {
      link.ariaCurrent =
        link.hash && (location.hash || "#films").startsWith(link.hash) ? "page" : null;
    }
    const { hash } = location;
    const field = hash === unsavedInput.shownHash ? findFocusedField(view) : undefined;
    setLoading(true, field);
    const content = await createView(getPath(), signal).catch((error: unknown) => [
      createText(describeError(error), "notice danger"),
      createBlock("row", createButton("Try again", refreshView)),
    ]);
    if (!signal.aborted) {
      const notice = createElement("p", { className: `notice ${tone}`, role: "status" }, message);
      const focusedField = field && findFocusedField(view);
      unsavedInput.replaceView(hash, notice, ...content);
      setLoading(false);
      if (focusedField) {
        restoreFocus(focusedField);
      }
      notice.scrollIntoView({ block: "center" });
    }
  }
  addEventListener("hashchange", () => void refreshView());
  navigation.hidden = false;
  view.replaceChildren(createText("Loading your films…", "loading"));
  await transfers.showUnfinishedUploads();
  await refreshView();
}

/** Temporary files are not encrypted, so none outlives the key. */
async function removeFilmContent(): Promise<void> {
  await ((await hasStoredKey()) ? removeUnusedDownloads() : removeAllTemporaryFiles());
}

async function startStudio(): Promise<void> {
  if (window.top !== window || !isSecureContext || !("VideoDecoder" in window)) {
    throw new Error(
      "Studio needs a window of its own, HTTPS, and a current browser with WebCodecs",
    );
  }
  removeFilmContent().catch(showError);
  const worker = startNodeWorker<StudioWorker>(showError);
  const [config] = await Promise.all([fetchConfig(), worker.api.loadModule()]);
  const [account, invitationLink] = [new Account(worker, config, view), getInvitationLink()];
  const session = await account.signIn(invitationLink);
  if (invitationLink) {
    // A restored key may not be enrolled yet.
    await session
      .listTitles()
      .catch(() => session.studio.acceptInvitation(invitationLink).catch(showError));
    history.replaceState(null, "", "#films");
  }
  await showViews(account, session);
}

removeScriptError();
// A file that is dropped beside the drop zone must not replace the page.
addEventListener("dragover", (event) => event.preventDefault());
addEventListener("drop", (event) => event.preventDefault());
addEventListener("hashchange", () => getInvitationLink() && location.reload());
startStudio().catch(showError);
