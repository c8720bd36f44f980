// The unpublished changes to a film's listing. All pages of a browser share one draft, and each
// change rewrites only its own field. A field remembers the published value that it replaces.

import { parseDecimal } from "../shared/decimal-input";
import type { DraftRecord, Records } from "./records";
import type { ListedFilm, Listing } from "./storefront";
import { describeSchedule, isTimeField } from "./views/schedule";

/** The values of the storefront form, by field name. An offer's field is named after its scope. */
export type FormValues = Record<string, string>;

const CHANNEL_NAME = "listing-drafts";

export function isChapterScope(name: string): boolean {
  return name.startsWith("chapter:");
}

function isScope(name: string): boolean {
  return name === "film" || name.includes(":");
}

function filterValues(values: FormValues, isKept: (name: string) => boolean): FormValues {
  return Object.fromEntries(Object.entries(values).filter(([name]) => isKept(name)));
}

/** Versions that share one of these have the same chapters. A rename keeps the second. */
function listCutIds({ chapters, export_id: exportId = [] }: ListedFilm): string[] {
  const exportCutId = JSON.stringify([exportId, chapters.map(({ start_s: startS }) => startS)]);
  return [JSON.stringify(chapters), ...(exportId.length > 0 ? [exportCutId] : [])];
}

export class ListingDraft {
  /** Called when the draft has changed in another page. */
  onchange = () => {};
  readonly #channel = new BroadcastChannel(CHANNEL_NAME);
  readonly #cutIds: string[];
  #record: DraftRecord = { values: {} };
  #changeCount = 0;

  private constructor(
    readonly records: Records,
    readonly film: ListedFilm,
    readonly listing: Listing | null,
    readonly published: FormValues,
  ) {
    this.#cutIds = listCutIds(film);
  }

  /** The draft follows other pages until `signal` aborts. */
  static async open(
    records: Records,
    film: ListedFilm,
    listing: Listing | null,
    published: FormValues,
    signal: AbortSignal,
  ): Promise<ListingDraft> {
    const draft = new ListingDraft(records, film, listing, published);
    const handleMessage = ({ data }: MessageEvent) =>
      void (data === film.id && draft.#reload().then(() => draft.onchange()));
    draft.#channel.addEventListener("message", handleMessage, { signal });
    await draft.#reload();
    return draft;
  }

  get poster(): Blob | undefined {
    return this.#record.poster;
  }

  /** Returns the published values, with their times in the draft's time zone. */
  getPublishedValues(): FormValues {
    return { ...this.published, ...describeSchedule(this.listing, this.getTimeZone()) };
  }

  /** Returns the time zone of all times in the form. No publication changes that of a typed time. */
  getTimeZone({ values, timeZone = values.time_zone } = this.#record): string | undefined {
    const isDrafted = Object.keys(values).some((name) => name === "time_zone" || isTimeField(name));
    return (isDrafted || !this.listing?.showing ? timeZone : undefined) ?? this.published.time_zone;
  }

  /** Returns the values that a publication sends. */
  getValues(): FormValues {
    return filterValues(this.#record.values, (name) => !this.#isOutdated(name));
  }

  /** Returns the values that were typed for another cut, or before another value was published. */
  getOutdatedValues(): FormValues {
    return filterValues(this.#record.values, (name) => this.#isOutdated(name));
  }

  /** A chapter's number may mean another chapter in another cut of the film. */
  isForOtherCut(name: string): boolean {
    const { cutIds, chapters } = this.#record;
    const ids = cutIds?.[name] ?? (chapters === undefined ? this.#cutIds : [chapters]);
    return isChapterScope(name) && !ids.some((id) => this.#cutIds.includes(id));
  }

  setValue(name: string, value: string): Promise<void> {
    return this.#update((record) => ({
      ...record,
      ...(isChapterScope(name) && { cutIds: { ...record.cutIds, [name]: this.#cutIds } }),
      ...(isTimeField(name) && { timeZone: this.getTimeZone(record) }),
      ...(name === "time_zone" && { timeZone: value }),
      values: { ...record.values, [name]: value },
      bases: { ...record.bases, [name]: this.#describeBase(name) },
    }));
  }

  setPoster(poster: Blob): Promise<void> {
    const posterId = crypto.randomUUID();
    return this.#update((record) => ({ ...record, poster, posterId }));
  }

  /** Returns a function that removes the draft's present content, and keeps later changes. */
  prepareRemoval(): () => Promise<void> {
    const { values, posterId } = this.#record;
    return () =>
      this.#update((record) => ({
        ...record,
        values: filterValues(record.values, (name) => record.values[name] !== values[name]),
        poster: record.posterId === posterId ? undefined : record.poster,
      }));
  }

  /** The prices and their currency share one base, so that no number gets another's currency. */
  #describeBase(name: string): string {
    if (isTimeField(name)) {
      return `${describeSchedule(this.listing, "UTC")[name] ?? ""}Z`;
    }
    if (name === "time_zone" && !this.listing?.showing) {
      return "";
    }
    const isPricing = (name: string) => name === "currency" || isScope(name);
    return isPricing(name)
      ? JSON.stringify(Object.entries(filterValues(this.published, isPricing)).sort())
      : (this.published[name] ?? "");
  }

  #isOutdated(name: string): boolean {
    const { values, bases } = this.#record;
    // The drafted zone always applies to the form's times. Only a premiere has a published zone.
    if (name === "time_zone") {
      const zones = [values[name], bases?.[name] ?? this.published[name]];
      return Boolean(this.listing?.showing) && !zones.includes(this.published[name]);
    }
    const [value = "", published = ""] = [values[name], this.getPublishedValues()[name]];
    const isPublished =
      isScope(name) && value && published
        ? parseDecimal(value) === Number(published)
        : value === published;
    // Release 0.3.0 stored no bases, and 0.4.0 stored a time in the published time zone.
    const base = bases?.[name];
    const isBaseCurrent =
      base === undefined || [this.#describeBase(name), this.published[name]].includes(base);
    return this.isForOtherCut(name) || !(isPublished || isBaseCurrent);
  }

  async #reload(): Promise<void> {
    const changeCount = this.#changeCount;
    const record = await this.records.get("draft", this.film.id);
    if (changeCount !== this.#changeCount) {
      // The read preceded a change of this page.
      return this.#reload();
    }
    this.#record = record ?? { values: {} };
  }

  /** This page has the change at once, even if the browser cannot store it. */
  async #update(change: (record: DraftRecord) => DraftRecord): Promise<void> {
    this.#changeCount++;
    this.#record = change(this.#record);
    await this.records.update("draft", this.film.id, (record) => change(record ?? { values: {} }));
    this.#channel.postMessage(this.film.id);
  }
}
