// What this browser remembers for one member, in IndexedDB. No record has a key.

import { del, delMany, get, getMany, keys, set, update } from "idb-keyval";

import type { LinkTerms } from "../generated/studio";
import type { TrackFile } from "./media/package";

/** A file that the member has chosen, and that is not saved yet. */
export interface ChosenUpload {
  uploadId: string;
  fileName: string;
  keepsOriginal: boolean;
  /** The file is an original or a track of this film, and not a film itself. */
  filmId?: string;
  track?: Omit<TrackFile, "file"> & { filmName: string };
  /** Why Studio cannot use the file. */
  refusal?: string;
  /** That film was saved from this file. */
  isFilmFile?: boolean;
  /** The title of an original, known once its file has been read. */
  originalId?: string;
  /** Known once a film's file has been read. */
  titleId?: string;
}

/** A film whose file has been read. Release 0.3.0 stored no `uploadId`. */
type PendingUpload = Omit<ChosenUpload, "uploadId"> & { titleId: string; uploadId?: string };

/** Moves to the routers when its film's screeners are shown. */
interface ScreenerLink extends LinkTerms {
  label: string;
  createdMs: number;
}

export interface DraftRecord {
  /** The changed values of the storefront form, by field name. */
  values: Record<string, string>;
  /** What was published when each value was entered. */
  bases?: Record<string, string>;
  poster?: Blob;
  posterId?: string;
  /** Identifies, by scope, the cut for which each chapter's price was entered. */
  cutIds?: Record<string, string[]>;
  /** The cut ID that releases 0.3.0 and 0.4.0 stored for all chapters' prices. */
  chapters?: string;
  /** The time zone of the drafted times, which outlasts their publication. */
  timeZone?: string;
}

interface RecordTypes {
  /** By upload ID, until it becomes a pending upload or is saved. */
  waiting: ChosenUpload;
  pending: PendingUpload;
  /** The result of a finished step of a pending upload. */
  step: unknown;
  thumbnail: Blob;
  link: ScreenerLink;
  draft: DraftRecord;
}

type Kind = keyof RecordTypes;

/** An ID is a path that starts with a title ID, except that of a waiting upload. */
export class Records {
  constructor(readonly publicKey: string) {}

  get<K extends Kind>(kind: K, id: string): Promise<RecordTypes[K] | undefined> {
    return get(this.#createKey(kind, id));
  }

  set<K extends Kind>(kind: K, id: string, value: RecordTypes[K]): Promise<void> {
    return set(this.#createKey(kind, id), value);
  }

  /** Reads and writes in one transaction, so that no other page's change is lost. */
  update<K extends Kind>(
    kind: K,
    id: string,
    change: (value: RecordTypes[K] | undefined) => RecordTypes[K],
  ): Promise<void> {
    return update(this.#createKey(kind, id), change);
  }

  delete(kind: Kind, id: string): Promise<void> {
    return del(this.#createKey(kind, id));
  }

  async listAll<K extends Kind>(kind: K, idPrefix = ""): Promise<RecordTypes[K][]> {
    const values = await getMany<RecordTypes[K] | undefined>(await this.#listKeys(kind, idPrefix));
    return values.filter((value) => value !== undefined);
  }

  async deleteAll(kind: Kind, idPrefix: string): Promise<void> {
    await delMany(await this.#listKeys(kind, idPrefix));
  }

  async #listKeys(kind: Kind, idPrefix: string): Promise<string[]> {
    return (await keys<string>()).filter((key) => key.startsWith(this.#createKey(kind, idPrefix)));
  }

  #createKey(kind: Kind, id: string): string {
    return `v1/${this.publicKey}/${kind}/${id}`;
  }
}
