// The list of films, with search and the viewer's rentals.

import { createElement, getElement } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { createPoster, formatExpiry, showError, type TitleHeading } from "./common";

interface TitleSummary extends TitleHeading {
  /** Display text, or null if the film or a chapter is free. */
  lowest_price: string | null;
}

interface TitlePage {
  titles: TitleSummary[];
  next_offset: number | null;
}

interface Rentals {
  rentals: { title: TitleSummary; expires_at: number }[];
}

export async function showCatalog(query: string): Promise<void> {
  getElement("query", HTMLInputElement).value = query;
  const [{ rentals }, titleCount] = await Promise.all([
    fetchJson<Rentals>("api/rentals"),
    appendTitles(query, 0),
  ]);
  getElement("rented-titles", HTMLElement).append(
    ...rentals.map(({ title, expires_at }) => createCard(title, formatExpiry(expires_at))),
  );
  getElement("rented", HTMLElement).hidden = rentals.length === 0 || query !== "";
  const emptyState = getElement("no-titles", HTMLElement);
  emptyState.hidden = titleCount > 0;
  emptyState.textContent =
    query === "" ? "No film has been published yet." : `No film matches “${query}”.`;
  getElement("catalog", HTMLElement).hidden = false;
}

/** Appends one page of titles and returns their count. */
async function appendTitles(query: string, offset: number): Promise<number> {
  const parameters = new URLSearchParams({ query, offset: String(offset) });
  const page = await fetchJson<TitlePage>(`api/titles?${parameters.toString()}`);
  const cards = page.titles.map((title) =>
    createCard(
      title,
      title.lowest_price === null ? "Start for free" : `From ${title.lowest_price}`,
    ),
  );
  getElement("titles", HTMLElement).append(...cards);
  if (offset > 0) {
    cards[0]?.querySelector("a")?.focus();
  }
  const moreButton = getElement("more", HTMLButtonElement);
  moreButton.hidden = page.next_offset === null;
  moreButton.onclick = () => {
    moreButton.disabled = true;
    void appendTitles(query, page.next_offset ?? 0)
      .catch(showError)
      .finally(() => (moreButton.disabled = false));
  };
  return cards.length;
}

function createCard(title: TitleSummary, caption: string): HTMLElement {
  const link = createElement(
    "a",
    { href: `?title=${title.id}` },
    createPoster(title),
    createElement("h3", {}, title.name),
    createElement("span", { className: "muted small" }, caption),
  );
  return createElement("li", {}, link);
}
