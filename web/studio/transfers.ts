// The cards of uploads and downloads, which stay above every view.

import { createElement } from "../shared/dom";
import { formatError } from "../shared/format";
import {
  type Content,
  createBlock,
  createButton,
  createFileButton,
  createText,
  describeError,
} from "./controls";
import type { TrackFile } from "./media/package";
import type { Progress } from "./progress";
import type { ChosenUpload } from "./records";
import type { Session, TaskControl } from "./session";
import {
  acquireUploadLock,
  discardUpload,
  findUnfinishedUpload,
  isUploadLocked,
  listUnfinishedUploads,
} from "./unfinished-uploads";

/** The rate of this much recent time predicts the time left. */
const RATE_WINDOW_MS = 20_000;
const MIN_RATE_WINDOW_MS = 1000;

const NEW_VERSION_ADVICE =
  "Add lost subtitles or audio again under Edit. If parts of the file itself stay lost, because " +
  "the browser encodes them differently each time, save a new version. It keeps your edits, and " +
  "you then send new links and put it on sale.";

const NEW_FILM_TEXT = "Saved. It stays private until you publish or share it.";
const EXISTING_FILM_TEXT =
  "Saved. This is one of your films, and who can watch it has not changed.";
export const EDIT_REACH_TEXT =
  "Links that you have sent keep the earlier version, as does the storefront until you update it.";
const DISMISSAL_TEXT =
  "Dismiss deletes what this browser has prepared for the rest of this upload.";

class TimeEstimator {
  #samples: (Progress & { timeMs: number })[] = [];

  /** Returns the time that the stage still needs, once that is known. */
  describeTimeLeft(progress: Progress): string | undefined {
    const timeMs = performance.now();
    this.#samples = [...this.#samples, { ...progress, timeMs }].filter(
      (sample) =>
        sample.stage === progress.stage &&
        sample.ratio > 0 &&
        timeMs - sample.timeMs <= RATE_WINDOW_MS,
    );
    const [first] = this.#samples;
    if (!first || timeMs - first.timeMs < MIN_RATE_WINDOW_MS || progress.ratio <= first.ratio) {
      return undefined;
    }
    const seconds =
      ((1 - progress.ratio) * (timeMs - first.timeMs)) / (progress.ratio - first.ratio) / 1000;
    const minutes = Math.round(seconds / 60);
    const hours = minutes >= 60 ? `${Math.floor(minutes / 60)} h ` : "";
    return `about ${seconds < 60 ? `${5 * Math.ceil(seconds / 5) || 5} s` : `${hours}${minutes % 60} min`} left in this step`;
  }
}

/** Returns a confirmation and then notes. */
type Transfer = (control: TaskControl) => Promise<string[]>;

interface UploadHooks {
  /** Is offered if the transfer cannot repair the film. */
  saveNewVersion?: Transfer;
  /** Called when the upload is saved or given up. */
  finish: () => Promise<void>;
  handleWrongFile: (error: unknown) => void;
  /** The film to which the file adds a track. */
  editedId?: string;
}

export class Transfers {
  constructor(
    readonly session: Session,
    readonly container: HTMLElement,
    /** `editedId` is the film that has gained a track. */
    readonly handleCompletion: (editedId?: string) => void,
  ) {}

  /** Shows each unfinished upload as soon as no other page has it. */
  async showUnfinishedUploads(): Promise<void> {
    const { records } = this.session;
    for (const { uploadId } of await listUnfinishedUploads(records)) {
      void acquireUploadLock(uploadId).then(async (releaseLock) => {
        const upload = await findUnfinishedUpload(records, uploadId).finally(releaseLock);
        if (upload) {
          this.#offerResumption(this.#addCard(upload.fileName), upload);
        }
      });
    }
  }

  uploadFilm(file: File, keepsOriginal: boolean): void {
    const upload = { uploadId: crypto.randomUUID(), fileName: file.name, keepsOriginal };
    void this.#runUpload(this.#addCard(file.name), file, upload);
  }

  uploadOriginal(file: File, filmId: string): void {
    const upload = { uploadId: crypto.randomUUID(), fileName: file.name, keepsOriginal: true };
    void this.#runUpload(this.#addCard(file.name), file, { ...upload, filmId });
  }

  /**
   * Adds a track, and returns its notes. The caller shows the progress and the result, unless
   * `viewSignal` aborts first: then a card takes over, and this returns `undefined`.
   */
  async addTrack(
    film: { id: string; name: string },
    { file, ...track }: TrackFile,
    viewSignal: AbortSignal,
    reportProgress: (progress: Progress) => void,
  ): Promise<string[] | undefined> {
    const upload = {
      uploadId: crypto.randomUUID(),
      fileName: file.name,
      keepsOriginal: false,
      filmId: film.id,
      track: { ...track, filmName: film.name },
    };
    const card = Object.assign(this.#addCard(file.name), { hidden: true });
    viewSignal.addEventListener("abort", () => (card.hidden = false));
    const hooks = await this.#openUpload(card, upload);
    const addTrack = this.#prepareUpload(file, upload)(false);
    let result: Promise<string[]> | undefined;
    const run: Transfer = (control) =>
      (result = addTrack({
        ...control,
        reportProgress: (progress) => {
          control.reportProgress?.(progress);
          reportProgress(progress);
        },
      }));
    await this.#runTransfer(card, run, hooks);
    if (viewSignal.aborted) {
      return undefined;
    }
    card.remove();
    await hooks.finish();
    return (await result)?.slice(1);
  }

  /** A page cannot reopen a file by itself, so the member chooses it again. */
  #offerResumption(card: HTMLElement, upload: ChosenUpload, failure: Content = ""): void {
    const resume = (file: File) => {
      card.ariaLabel = file.name;
      void this.#runUpload(card, file, { ...upload, fileName: file.name });
    };
    const discard = async () => {
      if (await isUploadLocked(upload.uploadId)) {
        throw new Error("another Studio page has resumed this upload");
      }
      await discardUpload(this.session.records, upload.uploadId);
      card.remove();
    };
    if (upload.refusal !== undefined) {
      const dismiss = createButton("Dismiss", discard, "compact");
      fillCard(card, [dismiss], createFailure(new Error(upload.refusal)));
      return;
    }
    const buttons = [
      createFileButton("Resume", resume, "primary compact"),
      createButton("Discard", discard, "danger compact"),
    ];
    fillCard(card, buttons, failure, createText(describeUnfinishedUpload(upload)));
  }

  async #runUpload(card: HTMLElement, file: File, upload: ChosenUpload): Promise<void> {
    const hooks = await this.#openUpload(card, upload);
    const createTransfer = this.#prepareUpload(file, upload);
    await this.#runTransfer(card, createTransfer(false), {
      ...hooks,
      saveNewVersion: upload.track ? undefined : createTransfer(true),
    });
  }

  /** Holds the upload's lock until one of the hooks releases it. */
  async #openUpload(card: HTMLElement, upload: ChosenUpload): Promise<UploadHooks> {
    const { records } = this.session;
    fillCard(card, [], createText("Waiting…"));
    const releaseLock = await acquireUploadLock(upload.uploadId);
    return {
      editedId: upload.track && upload.filmId,
      finish: () => discardUpload(records, upload.uploadId).then(releaseLock),
      handleWrongFile: (error) => {
        releaseLock();
        void findUnfinishedUpload(records, upload.uploadId).then((stored = upload) => {
          card.ariaLabel = stored.fileName;
          this.#offerResumption(card, stored, createFailure(error));
        });
      },
    };
  }

  /** A transfer that is run again skips a film that is already saved. */
  #prepareUpload(file: File, upload: ChosenUpload): (isNewVersion: boolean) => Transfer {
    const { session } = this;
    const { uploadId } = upload;
    let [filmId, filmReport] = [upload.filmId, undefined as string[] | undefined];
    return (isNewVersion) => async (control) => {
      if (!(await findUnfinishedUpload(session.records, uploadId))) {
        await session.records.set("waiting", uploadId, upload);
      }
      if (upload.track && filmId !== undefined) {
        const { filmName, ...track } = { ...upload.track, file };
        const task = { kind: "edit", titleId: filmId, edit: {}, track } as const;
        const { notes } = await session.runTask(task, control);
        return [`The track is added to “${filmName}”.`, ...notes, EDIT_REACH_TEXT];
      }
      if (filmId === undefined) {
        const task = { kind: "film", file, upload, isNewVersion } as const;
        const { titleId, notes, isNewTitle } = await session.runTask(task, control);
        filmReport = [isNewTitle ? NEW_FILM_TEXT : EXISTING_FILM_TEXT, ...notes];
        if (!upload.keepsOriginal) {
          return filmReport;
        }
        filmId = titleId;
        const original = { ...upload, filmId, isFilmFile: true, titleId: undefined };
        await session.records.set("waiting", uploadId, original);
        await session.records.delete("pending", titleId);
        this.handleCompletion();
      }
      const isResumed = filmReport === undefined;
      const task = { kind: "original", file, filmId, uploadId, isResumed } as const;
      if (filmReport === undefined) {
        await session.saveOriginal(task, control);
        return ["Saved byte for byte."];
      }
      const reportProgress = ({ stage, ratio }: Progress) =>
        control.reportProgress?.({ stage: `Original: ${stage}`, ratio });
      await session.saveOriginal(task, { ...control, reportProgress }).catch((cause: unknown) => {
        const reason = formatError(cause).replace(/^the upload is not saved[:;] /, "");
        throw new Error(`The film is saved. Keeping its original file failed: ${reason}`, {
          cause,
        });
      });
      return filmReport;
    };
  }

  start(name: string, run: Transfer): void {
    void this.#runTransfer(this.#addCard(name), run);
  }

  #addCard(name: string): HTMLElement {
    return this.container.appendChild(
      createElement("article", { className: "card stack", ariaLabel: name }),
    );
  }

  async #runTransfer(card: HTMLElement, run: Transfer, hooks?: UploadHooks): Promise<void> {
    const [bar, status] = [createElement("progress", { value: 0 }), createText("Waiting…")];
    const [controller, estimator] = [new AbortController(), new TimeEstimator()];
    const reportProgress = (progress: Progress) => {
      bar.value = progress.ratio;
      const parts = [
        progress.stage,
        `${Math.floor(100 * progress.ratio)}%`,
        estimator.describeTimeLeft(progress),
      ];
      status.textContent = parts.filter(Boolean).join(" · ");
    };
    fillCard(card, [createButton("Pause", () => controller.abort(), "compact")], bar, status);
    try {
      const [confirmation = "", ...notes] = await run({
        reportProgress,
        signal: controller.signal,
      });
      await hooks?.finish();
      const dismiss = createButton("Dismiss", () => card.remove(), "compact");
      const message = createElement("p", { className: "notice ok", role: "status" }, confirmation);
      fillCard(
        card,
        [dismiss],
        message,
        createBlock("", ...notes.map((note) => createText(note, "muted small"))),
      );
      if (!card.hidden) {
        this.handleCompletion(hooks?.editedId);
      }
    } catch (error) {
      this.#showInterruption(card, run, hooks, controller.signal.aborted ? undefined : error);
    }
  }

  /** Without `error`, the transfer is paused. */
  #showInterruption(card: HTMLElement, run: Transfer, hooks?: UploadHooks, error?: unknown): void {
    const discard = async () => {
      // A terminated worker may keep its files for a moment. A failure shows the card again.
      card.hidden = true;
      await hooks?.finish().finally(() => (card.hidden = false));
      card.remove();
    };
    const createRetry = (label: string, transfer: Transfer) =>
      createButton(label, () => this.#runTransfer(card, transfer, hooks), "primary compact");
    if (error === undefined) {
      const buttons = [
        createRetry("Resume", run),
        createButton("Discard", discard, "danger compact"),
      ];
      fillCard(card, buttons, createText("Paused."));
      return;
    }
    const [dismiss, { name }] = [createButton("Dismiss", discard, "compact"), error as Error];
    if (hooks && name === "WrongFileError") {
      hooks.handleWrongFile(error);
    } else if (hooks?.saveNewVersion && name === "UnrestoredError") {
      const save = createRetry("Save as a new version", hooks.saveNewVersion);
      fillCard(card, [save, dismiss], createFailure(error), createText(NEW_VERSION_ADVICE));
    } else {
      const hint = hooks ? createText(DISMISSAL_TEXT, "muted small") : "";
      fillCard(card, [createRetry("Try again", run), dismiss], createFailure(error), hint);
    }
  }
}

function describeUnfinishedUpload({ filmId, titleId, track }: ChosenUpload): string {
  if (track) {
    const kind = track.kind === "audio" ? "audio" : "subtitles";
    return `The page closed while this file was being added to “${track.filmName}” as ${kind} (${track.language}). Choose it again to add it.`;
  }
  if (filmId !== undefined) {
    return "The film is saved, but this original file is not. Choose the same file to upload it.";
  }
  return titleId === undefined
    ? "This upload had not started when the page closed. Choose the same file to start it."
    : "This upload is unfinished. Choose the same file, and it continues where it stopped.";
}

function createFailure(error: unknown): HTMLElement {
  return createElement("p", { className: "notice danger", role: "alert" }, describeError(error));
}

function fillCard(card: HTMLElement, buttons: HTMLElement[], ...children: Content[]): void {
  const heading = createElement("h3", { dir: "auto" }, card.ariaLabel ?? "");
  card.replaceChildren(
    createBlock("row spread", heading, createBlock("row", ...buttons)),
    ...children,
  );
}
