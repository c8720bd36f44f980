// The list of films, with search and the viewer's rentals.

import { createElement, getElement } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { describeRentalState } from "../shared/rental-text";
import type { Rental } from "../shared/rentals";
import { createPoster, showError, type TitleHeading } from "./common";
import { showRecoveryLink } from "./recovery";

interface TitleSummary extends TitleHeading {
  filmmaker: string;
  /** Display text, or null if the film or a chapter is free. */
  lowest_price: string | null;
}

interface TitlePage {
  titles: TitleSummary[];
  next_offset: number | null;
}

type Rentals = Record<"rentals" | "ended_rentals", (Rental & { title: TitleSummary })[]>;

export async function showCatalog(query: string): Promise<void> {
  getElement("query", HTMLInputElement).value = query;
  const [, titleCount] = await Promise.all([
    query === "" ? showRentals() : undefined,
    appendTitles(query, 0),
  ]);
  const emptyState = getElement("no-titles", HTMLElement);
  emptyState.hidden = titleCount > 0;
  emptyState.textContent =
    query === "" ? "No film has been published yet." : `No film matches “${query}”.`;
  getElement("catalog", HTMLElement).hidden = false;
}

async function showRentals(): Promise<void> {
  const reply = await fetchJson<Rentals>("api/rentals");
  const rentals = [...reply.rentals, ...reply.ended_rentals];
  getElement("rented-titles", HTMLElement).replaceChildren(
    ...rentals.map((rental) => createCard(rental.title, rental.label, describeRentalState(rental))),
  );
  getElement("rented", HTMLElement).hidden = rentals.length === 0;
  onpageshow = ({ persisted }) => persisted && void showRentals().catch(showError);
  if (rentals.length > 0) {
    await showRecoveryLink();
  }
}

/** Appends one page of titles and returns their count. */
async function appendTitles(query: string, offset: number): Promise<number> {
  const parameters = new URLSearchParams({ query, offset: String(offset) });
  const page = await fetchJson<TitlePage>(`api/titles?${parameters.toString()}`);
  const cards = page.titles.map((title) =>
    createCard(
      title,
      title.filmmaker,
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

function createCard(title: TitleSummary, ...captions: string[]): HTMLElement {
  const link = createElement(
    "a",
    { href: `?title=${title.id}` },
    createPoster(title, "card"),
    createElement("h3", { dir: "auto" }, title.name),
    ...captions.map((caption) =>
      createElement("p", { className: "muted small", dir: "auto" }, caption),
    ),
  );
  return createElement("li", {}, link);
}
