// The catalog's filters and collections. The page's address holds the selected ones.

import { createValueFormatter, type Details, type FilterKind, sortByName } from "../shared/details";
import { createElement, getElement } from "../shared/dom";
import { fetchJson } from "../shared/http";

const MENU_KINDS = ["genre", "country", "language", "year"] as const;

/** Returns the search text and the filters of the page's address. */
export function readSearch(): URLSearchParams {
  const names: string[] = ["query", "collection", ...MENU_KINDS];
  const entries = [...new URLSearchParams(location.search)];
  return new URLSearchParams(entries.filter(([name, value]) => names.includes(name) && value));
}

function createFilterLink(kind: FilterKind, value: string, name: string): HTMLAnchorElement {
  const href = `?${new URLSearchParams({ [kind]: value }).toString()}`;
  return createElement("a", { className: `chip ${kind}`, href, dir: "auto" }, name);
}

/** Returns a link to the other films of each of the film's collections, genres and so on. */
export function createDetailLinks(details: Details): HTMLElement[] {
  const lists: [FilterKind, string[]][] = [
    ["collection", details.collections],
    ["genre", details.genres],
    ["country", details.countries],
    ["language", details.languages],
  ];
  return lists.flatMap(([kind, values]) =>
    values.map((value) => createFilterLink(kind, value, createValueFormatter(kind)(value))),
  );
}

export async function showFilters(search: URLSearchParams): Promise<void> {
  const facets = await fetchJson<Partial<Record<FilterKind, string[]>>>("api/facets");
  for (const kind of MENU_KINDS) {
    const [menu, selected] = [getElement(kind, HTMLSelectElement), search.getAll(kind)];
    const entries = sortByName(kind, [...new Set([...(facets[kind] ?? []), ...selected])]);
    menu.append(...entries.map(([value, name]) => new Option(name, value)));
    menu.value = selected[0] ?? "";
    menu.hidden = menu.disabled = entries.length === 0;
  }
  const links = sortByName("collection", facets.collection ?? []).map(([value, name]) => {
    const link = createFilterLink("collection", value, name);
    link.ariaCurrent = value === search.get("collection") ? "page" : null;
    return link;
  });
  getElement("collection-links", HTMLElement).replaceChildren(...links);
  getElement("collections", HTMLElement).hidden = links.length === 0;
}
