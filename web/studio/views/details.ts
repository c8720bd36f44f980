// The fields by which viewers find a film, the film that a trailer belongs to, and where it may play.

import {
  createValueFormatter,
  type FilterKind,
  mapGenreNames,
  sortByName,
} from "../../shared/details";
import { createElement } from "../../shared/dom";
import { fetchJson } from "../../shared/http";
import {
  createBlock,
  createButton,
  createCard,
  createField,
  createSelect,
  createText,
} from "../controls";
import type { FormValues } from "../listing-draft";
import type { ListedFilm, Listing } from "../storefront";
import type { ViewContext } from "./context";

const LETTERS = "abcdefghijklmnopqrstuvwxyz".split("");

/** Browsers name these regions, which ISO 3166 does not list as countries. */
const OTHER_REGIONS = "AC CP CQ DG EA EU EZ IC QO TA UN XA XB ZZ".split(" ");

export function describeDetails(listing: Listing | null): FormValues {
  const details = listing?.details;
  return {
    year: String(details?.year ?? ""),
    genres: details?.genres.join(",") ?? "",
    countries: details?.countries.join(",") ?? "",
    languages: details?.languages.join(",") ?? "",
    collections: details?.collections.join("; ") ?? "",
    trailer_of: details?.trailer_of ?? "",
    territories: details?.territories.join(",") ?? "",
    devices: String(details?.devices ?? ""),
  };
}

/** Returns the two-letter codes that the browser can name, without the deprecated ones. */
function listCodes(type: "region" | "language"): string[] {
  const names = new Intl.DisplayNames("en", { type, fallback: "none" });
  return LETTERS.flatMap((first) => LETTERS.map((second) => first + second))
    .map((code) => (type === "region" ? code.toUpperCase() : code))
    .filter((code) => new Intl.Locale(type === "region" ? `und-${code}` : code)[type] === code)
    .filter((code) => names.of(code) !== undefined && !OTHER_REGIONS.includes(code));
}

/** Edits the comma-separated codes of a hidden input with a menu, and a button for each code. */
class ListField {
  readonly input: HTMLInputElement;
  readonly element: HTMLElement;
  readonly #menu: HTMLSelectElement;
  readonly #buttons = createBlock("row");

  constructor(
    name: string,
    label: string,
    readonly kind: FilterKind,
    values: string[],
  ) {
    this.input = createElement("input", { name, type: "hidden", ariaLabel: label });
    this.#menu = createSelect([["", `Add a ${kind}`], ...sortByName(kind, values)]);
    // Arrow keys change a closed menu at each step, so a choice needs a confirmation.
    const addValue = () => this.#setValues([...this.#getValues(), this.#menu.value]);
    const button = createButton("Add", addValue);
    button.ariaLabel = `Add to ${name}`;
    const chooser = createBlock("list-chooser", createField(label, this.#menu), button);
    this.element = createBlock("stack", chooser, this.#buttons);
  }

  #getValues(): string[] {
    return this.input.value.split(",").filter(Boolean);
  }

  #setValues(values: string[]): void {
    this.input.value = [...new Set(values)].filter(Boolean).join(",");
    this.input.dispatchEvent(new Event("input"));
    this.#menu.value = "";
    this.#menu.focus();
    this.render();
  }

  /** Adds a value that was chosen but not confirmed. */
  commitChoice(): void {
    if (this.#menu.value !== "") {
      this.#setValues([...this.#getValues(), this.#menu.value]);
    }
  }

  render(): void {
    const formatValue = createValueFormatter(this.kind);
    const buttons = this.#getValues().map((value) => {
      const remove = () => this.#setValues(this.#getValues().filter((other) => other !== value));
      const button = createButton(`${formatValue(value)} ×`, remove, "compact");
      return Object.assign(button, { ariaLabel: `Remove ${formatValue(value)}` });
    });
    this.#buttons.replaceChildren(...buttons);
    this.#buttons.hidden = buttons.length === 0;
  }
}

export class DetailFields {
  readonly #lists = [
    new ListField("genres", "Genres", "genre", [...mapGenreNames().keys()]),
    new ListField("countries", "Countries", "country", listCodes("region")),
    new ListField("languages", "Spoken languages", "language", listCodes("language")),
  ];
  readonly #territories = new ListField(
    "territories",
    "Sold only in",
    "country",
    listCodes("region"),
  );
  readonly #devices = createElement("input", {
    name: "devices",
    inputMode: "numeric",
    placeholder: "3",
  });
  readonly #year = createElement("input", { name: "year", inputMode: "numeric" });
  readonly #collections = createElement("input", { name: "collections", dir: "auto" });
  readonly #collectionNames = createElement("datalist", { id: "collection-names" });
  readonly #trailerOf: HTMLSelectElement;
  readonly controls: (HTMLInputElement | HTMLSelectElement)[];

  constructor({ session, titles }: ViewContext, film: ListedFilm, listing: Listing | null) {
    const publishedId = listing?.details.trailer_of;
    const films = titles.filter(({ id, chapters }) => id !== film.id && chapters.length > 0);
    this.#trailerOf = createSelect(
      new Map([
        ["", "None: it is a film"],
        ...(publishedId
          ? [[publishedId, film.share ? "A film of its owner" : "A deleted film"] as const]
          : []),
        ...films.map(({ id, name }) => [id, name] as const),
      ]),
      "trailer_of",
    );
    this.#trailerOf.disabled = film.share !== undefined;
    const inputs = [...this.#lists, this.#territories].map(({ input }) => input);
    this.controls = [this.#year, this.#collections, this.#trailerOf, this.#devices, ...inputs];
    this.#collections.setAttribute("list", this.#collectionNames.id);
    // The field works without suggestions.
    fetchJson<{ collection?: string[] }>(`${session.storefrontUrl.href}api/facets`).then(
      ({ collection = [] }) =>
        this.#collectionNames.append(...collection.map((name) => new Option(name))),
      () => undefined,
    );
  }

  render(): void {
    [...this.#lists, this.#territories].forEach((list) => list.render());
  }

  isTrailer(): boolean {
    return this.#trailerOf.value !== "";
  }

  commitChoices(): void {
    [...this.#lists, this.#territories].forEach((list) => list.commitChoice());
  }

  /** Returns those of the form's `changes` that belong to these fields. */
  selectChanges(changes: FormValues): Partial<FormValues> {
    const names = this.controls.map(({ name }) => name);
    return Object.fromEntries(Object.entries(changes).filter(([name]) => names.includes(name)));
  }

  createRightsCard(): HTMLElement {
    return createCard(
      "Rights",
      createBlock("grid", this.#territories.element, createField("Devices at once", this.#devices)),
      createText(
        "Without a country it is sold everywhere. A rental keeps playing when its viewer travels.",
        "muted small",
      ),
    );
  }

  createCard(): HTMLElement {
    return createCard(
      "Discovery",
      createBlock(
        "grid",
        createField("Year", this.#year),
        ...this.#lists.map(({ element }) => element),
      ),
      createField(
        "Collections",
        this.#collections,
        "Films with the same collection name are shown together. Separate names with semicolons.",
      ),
      this.#collectionNames,
      createField(
        "Trailer of",
        this.#trailerOf,
        "A trailer is free, and appears on its film's page instead of in the catalog. Publish the film first.",
      ),
    );
  }
}
