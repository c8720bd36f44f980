// Detects storage that is kept in memory, as in Chromium's private windows.
//
// No API reports that, and the quota is the same as on disk. But in memory `flush` does nothing,
// while `getSize` waits for another process. On a disk, `flush` is the slower of the two.
// See journal/volunteer-store.md.

const PROBE_NAME = "probe";
const CALL_COUNT = 200;
const ROUND_COUNT = 3;

/** Measured: about 1,000 in memory, and at most 1 on ext4 and tmpfs. */
const MIN_DURATION_RATIO = 10;

/** Above the resolution of `performance.now()` in every browser. */
const MIN_DURATION_MS = 2;

/** The part of `FileSystemSyncAccessHandle` in use, which TypeScript declares only for workers. */
interface SyncFileHandle {
  createSyncAccessHandle(): Promise<{ getSize(): number; flush(): void; close(): void }>;
}

function measureCallsMs(call: () => void, timeoutMs: number): number {
  const startMs = performance.now();
  for (let index = 0; index < CALL_COUNT && performance.now() - startMs < timeoutMs; index++) {
    call();
  }
  return performance.now() - startMs;
}

export async function isStoredInMemory(directory: FileSystemDirectoryHandle): Promise<boolean> {
  const file = await directory.getFileHandle(PROBE_NAME, { create: true });
  const handle = await (file as unknown as SyncFileHandle).createSyncAccessHandle();
  let positiveCount = 0;
  for (let round = 0; round < ROUND_COUNT; round++) {
    const sizeMs = measureCallsMs(() => handle.getSize(), Infinity);
    const maxFlushMs = sizeMs / MIN_DURATION_RATIO;
    if (sizeMs > MIN_DURATION_MS && measureCallsMs(() => handle.flush(), maxFlushMs) < maxFlushMs) {
      positiveCount++;
    }
  }
  handle.close();
  return positiveCount > ROUND_COUNT / 2;
}
