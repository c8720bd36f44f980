// The records of uploads that are not saved yet. A page holds an upload's lock while it runs or
// pauses that upload, so a record without a held lock is one whose page has closed.

import type { ChosenUpload, Records } from "./records";
import { discardSteps } from "./spool";

function getLockName(uploadId: string): string {
  return `upload/${uploadId}`;
}

/** Resolves to the function that releases the lock. */
export function acquireUploadLock(uploadId: string): Promise<() => void> {
  return new Promise((resolve) => {
    void navigator.locks.request(getLockName(uploadId), () => new Promise<void>(resolve));
  });
}

export async function isUploadLocked(uploadId: string): Promise<boolean> {
  const { held = [] } = await navigator.locks.query();
  return held.some(({ name }) => name === getLockName(uploadId));
}

export async function listUnfinishedUploads(records: Records): Promise<ChosenUpload[]> {
  // An upload gets its pending record before it loses the other, so this order misses none.
  const waiting = await records.listAll("waiting");
  const pending = (await records.listAll("pending")).map((upload) => ({
    ...upload,
    uploadId: upload.uploadId ?? upload.titleId,
  }));
  const isPending = (id: string) => pending.some(({ uploadId }) => uploadId === id);
  return [...pending, ...waiting.filter(({ uploadId }) => !isPending(uploadId))];
}

export async function findUnfinishedUpload(
  records: Records,
  uploadId: string,
): Promise<ChosenUpload | undefined> {
  return (await listUnfinishedUploads(records)).find((upload) => upload.uploadId === uploadId);
}

/** Deletes the upload's records and its unencrypted copy. */
export async function discardUpload(records: Records, uploadId: string): Promise<void> {
  const { titleId } = (await findUnfinishedUpload(records, uploadId)) ?? {};
  if (titleId !== undefined) {
    await discardSteps(records, titleId);
    await records.delete("pending", titleId);
  }
  await records.delete("waiting", uploadId);
}
