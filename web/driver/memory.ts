// Control of the JavaScript heap.

/** Bytes of an allocation that makes V8 start a full garbage collection. It is never touched. */
const COLLECTION_TRIGGER_LENGTH = 256 * 1024 * 1024;

export function requestGarbageCollection(): void {
  new ArrayBuffer(COLLECTION_TRIGGER_LENGTH);
}
