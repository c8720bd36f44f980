// The list of films, with search and the viewer's rentals.

import { setPageName } from "../shared/branding";
import { getElement, setText } from "../shared/dom";
import { fetchJson } from "../shared/http";
import { translateOfferLabel } from "../shared/labels";
import { describeRentalState, formatDate } from "../shared/rental-text";
import { pollWhileVisible, type Rental } from "../shared/rentals";
import { translate } from "../shared/translate";
import { createCard, formatByline, reportRefresh, showError, type TitleSummary } from "./common";
import { readSearch, showFilters } from "./filters";
import { showPasses } from "./passes";
import { showRecoveryLink } from "./recovery";

interface TitlePage {
  titles: TitleSummary[];
  next_offset: number | null;
}

type Rentals = Record<
  "rentals" | "ended_rentals",
  (Rental & { title: TitleSummary; other_rentals: Rental[] })[]
>;

const savedView = history.state as { titleCount: number; scrollY: number } | null;

export async function showCatalog(): Promise<void> {
  const search = readSearch();
  const [query, collection] = [search.get("query"), search.get("collection")];
  const isComplete = search.toString() === "";
  getElement("query", HTMLInputElement).value = query ?? "";
  getElement("hero", HTMLElement).hidden = !isComplete;
  if (collection !== null) {
    Object.assign(getElement("collection", HTMLInputElement), {
      value: collection,
      disabled: false,
    });
    setText("titles-heading", collection);
    setPageName(collection);
  }
  const [titleCount] = await Promise.all([
    restoreTitles(search),
    showFilters(search),
    isComplete ? showRentals() : undefined,
    isComplete || collection !== null ? showPasses(collection) : undefined,
  ]);
  const emptyState = getElement("no-titles", HTMLElement);
  emptyState.hidden = titleCount > 0;
  emptyState.textContent = isComplete
    ? translate("No film has been published yet.")
    : query === null
      ? translate("No film matches these filters.")
      : translate("No film matches “{query}”.", { query });
  getElement("catalog", HTMLElement).hidden = false;
  if (savedView !== null) {
    scrollTo(0, savedView.scrollY);
  }
}

/** Shows the titles that were shown when the viewer left this entry of the history. Returns their count. */
async function restoreTitles(search: URLSearchParams): Promise<number> {
  const list = getElement("titles", HTMLElement);
  const saveView = () => history.replaceState({ titleCount: list.children.length, scrollY }, "");
  // The history's state cannot change once the page is being left.
  list.addEventListener("click", saveView);
  let offset = await appendTitles(search, 0);
  while (offset !== null && offset < (savedView?.titleCount ?? 0)) {
    offset = await appendTitles(search, offset);
  }
  return list.children.length;
}

function createRentalCard(rental: Rentals["rentals"][number]): HTMLElement {
  const { compare } = new Intl.Collator("en", { numeric: true });
  const lines = [rental, ...rental.other_rentals]
    .sort((first, second) => compare(first.scope, second.scope))
    .flatMap((each) => [translateOfferLabel(each.label), describeRentalState(each)]);
  return createCard(rental.title, ...lines);
}

/** Shows the viewer's rentals, and keeps them current. */
async function showRentals(): Promise<void> {
  const section = getElement("rented", HTMLElement);
  let renderedKey = "";
  const refresh = async () => {
    const reply = await fetchJson<Rentals>("api/rentals");
    const rentals = [...reply.rentals, ...reply.ended_rentals];
    // Rebuilding unchanged cards would take the keyboard focus away.
    const key = JSON.stringify(rentals);
    if (key !== renderedKey) {
      getElement("rented-titles", HTMLElement).replaceChildren(...rentals.map(createRentalCard));
      section.hidden = rentals.length === 0;
      await (section.hidden ? undefined : showRecoveryLink());
      renderedKey = key;
    }
  };
  await refresh();
  onpageshow = ({ persisted }) => persisted && void reportRefresh(refresh());
  pollWhileVisible(() => (section.hidden ? undefined : reportRefresh(refresh())));
}

function describeSale(title: TitleSummary): string {
  if (title.is_blocked) {
    return translate("This is not offered in your country.");
  }
  if (title.showing_starts_at !== null) {
    return translate("Premiere on {date}", { date: formatDate(title.showing_starts_at) });
  }
  if (title.opens_at !== null) {
    return translate("On sale from {date}", { date: formatDate(title.opens_at) });
  }
  return title.lowest_price === null
    ? translate("Start for free")
    : translate("From {price}", { price: title.lowest_price });
}

/** Appends one page of titles, and returns the offset of the next. */
async function appendTitles(search: URLSearchParams, offset: number): Promise<number | null> {
  const parameters = new URLSearchParams([...search, ["offset", String(offset)]]);
  const page = await fetchJson<TitlePage>(`api/titles?${parameters.toString()}`);
  const cards = page.titles.map((title) =>
    createCard(title, formatByline(title), describeSale(title)),
  );
  getElement("titles", HTMLElement).append(...cards);
  if (offset > 0 && offset >= (savedView?.titleCount ?? 0)) {
    cards[0]?.querySelector("a")?.focus();
  }
  const moreButton = getElement("more", HTMLButtonElement);
  moreButton.hidden = page.next_offset === null;
  moreButton.onclick = () => {
    moreButton.disabled = true;
    void appendTitles(search, page.next_offset ?? 0)
      .catch(showError)
      .finally(() => (moreButton.disabled = false));
  };
  return page.next_offset;
}
