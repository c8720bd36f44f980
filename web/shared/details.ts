// The names of a film's genres, countries and languages, in the page's language.

import { getLanguage, translate } from "./translate";

export interface Details {
  year: number | null;
  genres: string[];
  countries: string[];
  languages: string[];
  collections: string[];
  /** The film of which this title is the trailer. */
  trailer_of: string | null;
  territories: string[];
  devices: number | null;
}

export type FilterKind = "collection" | "genre" | "country" | "language" | "year";

/** The keys are those of `crates/core/listing/src/details.rs`. */
export function mapGenreNames(): Map<string, string> {
  return new Map([
    ["action", translate("Action")],
    ["adventure", translate("Adventure")],
    ["animation", translate("Animation")],
    ["comedy", translate("Comedy")],
    ["crime", translate("Crime")],
    ["documentary", translate("Documentary")],
    ["drama", translate("Drama")],
    ["experimental", translate("Experimental")],
    ["family", translate("Family")],
    ["fantasy", translate("Fantasy")],
    ["history", translate("History")],
    ["horror", translate("Horror")],
    ["music", translate("Music")],
    ["romance", translate("Romance")],
    ["science-fiction", translate("Science fiction")],
    ["short", translate("Short film")],
    ["thriller", translate("Thriller")],
    ["western", translate("Western")],
  ]);
}

/** Returns a function that names the values of `kind`. An unknown value is its own name. */
export function createValueFormatter(kind: FilterKind): (value: string) => string {
  if (kind === "country" || kind === "language") {
    const type = kind === "country" ? "region" : kind;
    const names = new Intl.DisplayNames(getLanguage(), { type });
    return (value) => {
      // `of` throws for a malformed code, which an address may have.
      const isCode = (kind === "country" ? /^[A-Z]{2}$/ : /^[a-z]{2,3}$/).test(value);
      const name = (isCode ? names.of(value) : undefined) ?? value;
      return name.charAt(0).toUpperCase() + name.slice(1);
    };
  }
  const names = kind === "genre" ? mapGenreNames() : undefined;
  return (value) => names?.get(value) ?? value;
}

/** Returns each value with its name, in the order of the names. Years are latest first. */
export function sortByName(kind: FilterKind, values: string[]): [value: string, name: string][] {
  const [formatValue, collator] = [createValueFormatter(kind), new Intl.Collator(getLanguage())];
  const entries = values.map((value): [string, string] => [value, formatValue(value)]);
  return entries.sort(([, a], [, b]) => collator.compare(a, b) * (kind === "year" ? -1 : 1));
}
