// The tasks that move data. Each runs in a worker of its own, so terminating that worker pauses it.

import { requestGarbageCollection } from "../driver/memory";
import {
  type Host,
  type InputFile,
  InputReader,
  type Studio,
  type TitleEdit,
  Upload,
  Viewer,
} from "../generated/studio";
import { formatError } from "../shared/format";
import { describeStorageFailure } from "./failures";
import { addTrackFile, packageFilm, type TrackFile } from "./media/package";
import type { ProgressReporter } from "./progress";
import { type ChosenUpload, Records } from "./records";
import { discardSteps, Spool, TemporaryFile } from "./spool";
import { createOriginalLabel, listFilmIds } from "./originals";

export type Task =
  | {
      kind: "film";
      file: File;
      upload: ChosenUpload;
      isNewVersion?: boolean;
    }
  | {
      kind: "original";
      file: File;
      filmId: string;
      uploadId: string;
      /** False if this page has just saved the film from `file`. */
      isResumed: boolean;
    }
  | {
      kind: "edit";
      titleId: string;
      edit: TitleEdit;
      track?: TrackFile;
      /** A further film that lists this raw title as an original. */
      addedFilmId?: string;
    }
  | { kind: "download"; titleId: string; outputName: string };

export interface TaskResult {
  titleId: string;
  notes: string[];
  /** The member did not have this film before. */
  isNewTitle?: boolean;
  file?: File;
}

export interface TaskContext {
  studio: Studio;
  /** Each upload and each viewer needs its own. */
  createHost: () => Host;
  routerUrls: string[];
  progress: ProgressReporter;
}

/** Only a collection frees the buffer of a read, which has up to 1 MiB. */
const READS_PER_COLLECTION = 32;

const PROGRESS_INTERVAL_MS = 250;

/** Segments that a download reads at a time. */
const DOWNLOAD_CONCURRENCY = 8;
const RAW_SEGMENT_LENGTH = 1 << 20;
const DOWNLOAD_LINK_LIFETIME_S = 7 * 24 * 3600;

const UPLOAD_STAGES = {
  Preparing: "Contacting the cooperative",
  Hashing: "Comparing with the saved film",
  Sending: "Uploading",
  Confirming: "Confirming three copies",
  AwaitingReturn: "Waiting up to 5 minutes for lost parts that this file cannot restore",
  Archiving: "Waiting for the archive",
};

const EXPORT_ADVICE =
  "Export it as an MP4 with H.264 video (progressive, Rec. 709, up to 40 Mbit/s, a keyframe " +
  "every 2 seconds) and AAC audio, and upload that. You can still keep this file with the film as its original.";

export async function executeTask(context: TaskContext, task: Task): Promise<TaskResult> {
  if (task.kind === "download") {
    return downloadOriginal(context, task);
  }
  const packs = await TemporaryFile.open(task.kind === "edit" ? "edit-packs" : "packs");
  try {
    switch (task.kind) {
      case "film":
        return await uploadFilm(context, packs, task);
      case "original":
        return await uploadOriginal(context, packs, task);
      case "edit":
        return await editTitle(context, packs, task);
    }
  } finally {
    await packs.remove();
  }
}

declare class FileReaderSync {
  readAsArrayBuffer(blob: Blob): ArrayBuffer;
}

function readFileRange(file: File, offset: number, length: number): Uint8Array {
  return new Uint8Array(
    new FileReaderSync().readAsArrayBuffer(file.slice(offset, offset + length)),
  );
}

async function hashFile(
  { studio, progress }: TaskContext,
  file: File,
  kind: string,
): Promise<InputFile> {
  let readCount = 0;
  const readExact = (offset: number, buffer: Uint8Array) => {
    buffer.set(readFileRange(file, offset, buffer.length));
    if (++readCount % READS_PER_COLLECTION === 0) {
      requestGarbageCollection();
    }
  };
  const reader = new InputReader(studio, { readExact }, file.size, kind);
  let hashed;
  while (!(hashed = reader.hashBlock())) {
    await progress.report("Reading the file", reader.getOffset() / file.size);
  }
  // The next step asks the routers, and the estimate of this one must not outlast it.
  await progress.report(UPLOAD_STAGES.Preparing, 0);
  return hashed;
}

/** Returns whether the revision is saved. Otherwise the upload needs its source. */
async function runUpload({ progress }: TaskContext, upload: Upload): Promise<boolean> {
  const timer = setInterval(() => {
    const {
      stage,
      completed_bytes: completedBytes,
      total_bytes: totalBytes,
    } = upload.getProgress();
    void progress.report(UPLOAD_STAGES[stage], completedBytes / totalBytes);
  }, PROGRESS_INTERVAL_MS);
  return upload.runJobs().finally(() => clearInterval(timer));
}

/** `expectedId` is the title of the file with which the upload started, if that is known. */
function checkResumedFile(hashed: InputFile, expectedId: string | undefined): void {
  if (expectedId !== undefined && hashed.getTitleId() !== expectedId) {
    const message = "This is not the file of the unfinished upload, or it has been changed.";
    throw Object.assign(new Error(message), { name: "WrongFileError" });
  }
}

async function uploadFilm(
  context: TaskContext,
  packs: TemporaryFile,
  { file, upload: chosen, isNewVersion = false }: Task & { kind: "film" },
): Promise<TaskResult> {
  const { studio, createHost, progress } = context;
  const [hashed, records] = [
    await hashFile(context, file, "film"),
    new Records(studio.getPublicKey()),
  ];
  const titleId = hashed.getTitleId();
  checkResumedFile(hashed, chosen.titleId);
  await records.set("pending", titleId, { ...chosen, titleId, fileName: file.name });
  await records.delete("waiting", chosen.uploadId);
  const isNewTitle = (await studio.listTitles()).titles.every(({ id }) => id !== titleId);
  const upload = await Upload.startFile(studio, createHost(), packs, hashed, isNewVersion);
  const notes: string[] = [];
  if (await runUpload(context, upload)) {
    notes.push("This file is already saved, so nothing was sent again.");
  } else {
    const packagingVersion = upload.getPackagingVersion();
    const spool = new Spool(await TemporaryFile.open(titleId), { records, packagingVersion });
    const packaging = packageFilm(
      { spool, progress, notes, packagingVersion },
      file,
      hashed,
      (length) => upload.checkQuota(length),
    );
    const { tracks, thumbnail } = await packaging.catch(async (cause: unknown) => {
      const isOverQuota = (cause as Error).name === "MemberQuotaError";
      const advice = isOverQuota ? formatError(cause) : describeStorageFailure(cause);
      if (advice !== undefined) {
        throw new Error(advice);
      }
      const refusal = `Studio cannot use this file: ${formatError(cause)}. ${EXPORT_ADVICE}`;
      spool.file.handle.close();
      await discardSteps(records, titleId);
      await records.set("waiting", chosen.uploadId, { ...chosen, titleId: undefined, refusal });
      await records.delete("pending", titleId);
      throw new Error(refusal);
    });
    if (thumbnail) {
      await records.set("thumbnail", titleId, thumbnail);
    }
    upload.setFilm(tracks);
    await runUpload(context, upload);
    notes.push(...upload.listNotes());
    spool.file.handle.close();
  }
  await discardSteps(records, titleId);
  return { titleId, notes, isNewTitle };
}

async function uploadOriginal(
  context: TaskContext,
  packs: TemporaryFile,
  { file, filmId, uploadId, isResumed }: Task & { kind: "original" },
): Promise<TaskResult> {
  const records = new Records(context.studio.getPublicKey());
  const chosen = await records.get("waiting", uploadId);
  if (isResumed && chosen?.isFilmFile && chosen.originalId === undefined) {
    checkResumedFile(await hashFile(context, file, "film"), filmId);
  }
  const hashed = await hashFile(context, file, "raw");
  checkResumedFile(hashed, chosen?.originalId);
  const titleId = hashed.getTitleId();
  if (chosen) {
    await records.set("waiting", uploadId, { ...chosen, originalId: titleId, fileName: file.name });
  }
  const upload = await Upload.startFile(context.studio, context.createHost(), packs, hashed, false);
  if (!(await runUpload(context, upload))) {
    upload.setRawFile(hashed, file.name, createOriginalLabel([filmId]));
    await runUpload(context, upload);
  }
  if (!(await isLatestRevision(context, titleId, file))) {
    throw new Error(
      `this file was saved before, and another file has replaced it: restore it on the command line with "upload --raw --revision-of ${titleId}", and add it again`,
    );
  }
  return { titleId, notes: [] };
}

async function editTitle(
  context: TaskContext,
  packs: TemporaryFile,
  { titleId, edit, track, addedFilmId }: Task & { kind: "edit" },
): Promise<TaskResult> {
  const { studio, createHost, progress } = context;
  const spool = new Spool(await TemporaryFile.open("edit"));
  const notes: string[] = [];
  try {
    const upload = await Upload.startEdit(studio, createHost(), packs, titleId);
    const tracks = upload.createTrackSet(spool.file);
    if (track) {
      const hashTrack = () => hashFile(context, track.file, track.kind);
      const packagingVersion = upload.getPackagingVersion();
      await addTrackFile(
        { spool, progress, notes, packagingVersion },
        tracks,
        track,
        hashTrack,
      ).catch((cause: unknown) => {
        throw new Error(`Studio cannot use ${track.file.name}: ${formatError(cause)}`);
      });
    }
    if (addedFilmId !== undefined) {
      // The label is read after the base revision, so a concurrent change causes another attempt.
      const { titles } = await studio.listTitles();
      const filmIds = titles.filter(({ id }) => id === titleId).flatMap(listFilmIds);
      edit = { ...edit, track_labels: [["raw", createOriginalLabel([...filmIds, addedFilmId])]] };
    }
    upload.setEdit(edit, tracks);
    await runUpload(context, upload);
    return { titleId, notes };
  } finally {
    await spool.file.remove();
  }
}

/** `file` created the title. A later revision may be an edit of the label, or another file. */
async function isLatestRevision(
  context: TaskContext,
  titleId: string,
  file: File,
): Promise<boolean> {
  const { titles } = await context.studio.listTitles();
  if (titles.find(({ id }) => id === titleId)?.revision_count === 1) {
    return true;
  }
  const original = await openOriginal(context, titleId);
  let isEqual = original.length === file.size;
  if (isEqual) {
    await readOriginal(context, original, "Comparing with the saved file", (offset, bytes) => {
      const expected = readFileRange(file, offset, bytes.length);
      isEqual &&= bytes.every((byte, index) => byte === expected[index]);
    });
  }
  return isEqual;
}

interface OpenOriginal {
  viewer: Viewer;
  length: number;
}

async function openOriginal(
  { studio, createHost, routerUrls }: TaskContext,
  titleId: string,
): Promise<OpenOriginal> {
  const viewer = new Viewer(createHost(), routerUrls, 1);
  viewer.allowPeers(false);
  const terms = await studio.createLinkTerms(titleId, new Uint32Array(), DOWNLOAD_LINK_LIFETIME_S);
  const { tracks } = await viewer.open(await studio.issueLink(titleId, terms));
  const length = tracks[0]?.length;
  if (length === undefined) {
    throw new Error("the latest version of this title is a film, not an original file");
  }
  return { viewer, length };
}

async function readOriginal(
  { progress }: TaskContext,
  { viewer, length }: OpenOriginal,
  stage: string,
  handleSegment: (offset: number, bytes: Uint8Array) => void,
): Promise<void> {
  let [nextIndex, completedBytes] = [0, 0];
  const readSegments = async () => {
    for (let id; (id = nextIndex++) * RAW_SEGMENT_LENGTH < length;) {
      const bytes = await viewer.readChunk(0, id, false);
      handleSegment(id * RAW_SEGMENT_LENGTH, bytes);
      await progress.report(stage, (completedBytes += bytes.length) / length);
    }
  };
  await Promise.all(Array.from({ length: DOWNLOAD_CONCURRENCY }, readSegments));
}

async function downloadOriginal(
  context: TaskContext,
  { titleId, outputName }: Task & { kind: "download" },
): Promise<TaskResult> {
  const original = await openOriginal(context, titleId);
  const output = await TemporaryFile.open(outputName);
  output.handle.truncate(0);
  await readOriginal(context, original, "Downloading", (offset, bytes) =>
    output.writeAll(offset, bytes),
  );
  output.handle.close();
  return { titleId, notes: [], file: await output.entry.getFile() };
}
