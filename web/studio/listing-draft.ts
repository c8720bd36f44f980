// The unpublished changes to a film's listing. All pages of a browser share one draft, and each
// change rewrites only its own field. A field remembers the published value that it replaces.

import { parseDecimal } from "../shared/decimal-input";
import type { DraftRecord, Records } from "./records";
import type { ListedFilm } from "./storefront";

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

export class ListingDraft {
  /** Called when the draft has changed in another page. */
  onchange = () => {};
  readonly #channel = new BroadcastChannel(CHANNEL_NAME);
  readonly #chapters: string;
  #record: DraftRecord = { values: {} };
  #changeCount = 0;

  private constructor(
    readonly records: Records,
    readonly film: ListedFilm,
    readonly published: FormValues,
  ) {
    this.#chapters = JSON.stringify(film.chapters);
  }

  /** The draft follows other pages until `signal` aborts. */
  static async open(
    records: Records,
    film: ListedFilm,
    published: FormValues,
    signal: AbortSignal,
  ): Promise<ListingDraft> {
    const draft = new ListingDraft(records, film, published);
    const handleMessage = ({ data }: MessageEvent) =>
      void (data === film.id && draft.#reload().then(() => draft.onchange()));
    draft.#channel.addEventListener("message", handleMessage, { signal });
    await draft.#reload();
    return draft;
  }

  get poster(): Blob | undefined {
    return this.#record.poster;
  }

  /** Returns the values that a publication sends. */
  getValues(): FormValues {
    return filterValues(this.#getOwnValues(this.#record), (name) => !this.#isOutdated(name));
  }

  /** Returns the values whose field has been published with another value since they were typed. */
  getOutdatedValues(): FormValues {
    return filterValues(this.#getOwnValues(this.#record), (name) => this.#isOutdated(name));
  }

  setValue(name: string, value: string): Promise<void> {
    return this.#update((record) => ({
      ...record,
      ...(isChapterScope(name) && { chapters: this.#chapters }),
      values: {
        ...(isChapterScope(name) ? this.#getOwnValues(record) : record.values),
        [name]: value,
      },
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

  /** A chapter's number may mean another chapter in another version of the film. */
  #getOwnValues({ values, chapters = this.#chapters }: DraftRecord): FormValues {
    return filterValues(values, (name) => chapters === this.#chapters || !isChapterScope(name));
  }

  /** The prices and their currency share one base, so that no number gets another's currency. */
  #describeBase(name: string): string {
    const isPricing = (name: string) => name === "currency" || isScope(name);
    return isPricing(name)
      ? JSON.stringify(Object.entries(filterValues(this.published, isPricing)).sort())
      : (this.published[name] ?? "");
  }

  #isOutdated(name: string): boolean {
    const { values, bases } = this.#record;
    const [value = "", published = ""] = [values[name], this.published[name]];
    const isPublished =
      isScope(name) && value && published
        ? parseDecimal(value) === Number(published)
        : value === published;
    // Release 0.3.0 stored no bases.
    return !isPublished && (bases?.[name] ?? this.#describeBase(name)) !== this.#describeBase(name);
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
