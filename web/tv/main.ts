// The storefront on a TV: its code, then the films, or with `?title=TITLE_ID` how to rent one.

import "../shared/localize-page";

import { applyBranding } from "../shared/branding";
import { createElement, getElement, removeScriptError, setText } from "../shared/dom";
import { formatError } from "../shared/format";
import { fetchJson } from "../shared/http";
import { isBackKey, listFocusable, moveFocus } from "../shared/remote-control";
import { fetchTitleState, formatRentedOffers } from "../shared/rentals";
import { createPoster, type TitleHeading } from "../storefront/common";
import { checkPairing, restoreToken } from "./pairing";
import { drawQrCode } from "./qr-code";

/** While the page waits for a phone, and while it shows the films. */
const POLL_INTERVAL_MS = { waiting: 2000, browsing: 20_000 };

const main = getElement("main", HTMLElement);
const parameters = new URLSearchParams(location.search);
const titleId = parameters.get("title");

/** The viewer's rentals of `titleId` that the player knew. A phone may have added one since. */
const knownOffers = parameters.get("rented") ?? "";

let renderedRentals: string | undefined;

function getPlayerUrl(id: string): string {
  return `../player/?title=${id}&tv`;
}

function createCard(title: TitleHeading): HTMLElement {
  const name = createElement("h3", { dir: "auto" }, title.name);
  const link = createElement(
    "a",
    { href: getPlayerUrl(title.id) },
    createPoster(title, "card"),
    name,
  );
  return createElement("li", {}, link);
}

async function appendTitles(offset: number): Promise<void> {
  const page = await fetchJson<{ titles: TitleHeading[]; next_offset: number | null }>(
    `/api/titles?offset=${offset}`,
  );
  const [cards, button] = [page.titles.map(createCard), getElement("more", HTMLButtonElement)];
  getElement("titles", HTMLElement).append(...cards);
  if (offset > 0) {
    cards[0]?.querySelector("a")?.focus();
  }
  button.hidden = page.next_offset === null;
  button.onclick = () => {
    button.disabled = true;
    void appendTitles(page.next_offset ?? 0)
      .catch((error: unknown) => setText("error", formatError(error)))
      .finally(() => (button.disabled = false));
  };
}

async function renderCatalog(): Promise<void> {
  const { rentals } = await fetchJson<{ rentals: { title: TitleHeading }[] }>("/api/rentals");
  const titles = rentals.map(({ title }) => title);
  if (renderedRentals === undefined) {
    await appendTitles(0);
  }
  // Rebuilding unchanged cards would take the focus away.
  if (JSON.stringify(titles) !== renderedRentals) {
    renderedRentals = JSON.stringify(titles);
    getElement("rented-titles", HTMLElement).replaceChildren(...titles.map(createCard));
    getElement("rented", HTMLElement).hidden = titles.length === 0;
  }
}

/** Opens the player once the viewer has rented more of the film. */
async function renderRental(id: string): Promise<void> {
  const state = await fetchTitleState(id, "rentals", {});
  const { listing } = state;
  if (formatRentedOffers(state) !== knownOffers) {
    location.replace(getPlayerUrl(id));
  }
  setText("rental-name", listing.name);
  drawQrCode("rental-qr", new URL(`/?title=${listing.id}`, location.href));
}

async function refreshPage(): Promise<void> {
  let intervalMs = POLL_INTERVAL_MS.waiting;
  try {
    const isConnected = await checkPairing();
    if (isConnected) {
      await (titleId === null ? renderCatalog() : renderRental(titleId));
      intervalMs = titleId === null ? POLL_INTERVAL_MS.browsing : intervalMs;
    }
    getElement(titleId === null ? "catalog" : "rental", HTMLElement).hidden = !isConnected;
    if (!main.contains(document.activeElement)) {
      listFocusable(main)[0]?.focus();
    }
    setText("error", "");
  } catch (error) {
    setText("error", formatError(error));
  }
  setTimeout(() => void refreshPage(), intervalMs);
}

document.addEventListener("keydown", (event) => {
  if (isBackKey(event) && titleId !== null) {
    event.preventDefault();
    history.back();
  } else if (event.key.startsWith("Arrow")) {
    event.preventDefault();
    moveFocus(main, event);
  }
});

removeScriptError();
restoreToken();
applyBranding();
void refreshPage();
