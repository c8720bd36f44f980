// A SourceBuffer with a queue, because it accepts one operation at a time.

type Operation =
  | { kind: "append"; mimeType: string; parts: Uint8Array<ArrayBuffer>[] }
  | { kind: "remove"; startS: number; endS: number };

function concatenateParts(parts: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

/** Shortens each codec to its first element, such as `avc1`. */
function removeCodecParameters(mimeType: string): string {
  return mimeType.replace(/\.[^,"]*/g, "");
}

export class TrackBuffer {
  readonly #buffer: SourceBuffer;
  #mimeType: string;
  #queue: Operation[] = [];
  #current?: Operation;

  /** `handleUpdated` is called after each operation, and must call `runNextOperation`. */
  constructor(source: MediaSource, mimeType: string, handleUpdated: () => void) {
    this.#mimeType = mimeType;
    this.#buffer = source.addSourceBuffer(mimeType);
    this.#buffer.onupdateend = () => {
      this.#current = undefined;
      handleUpdated();
    };
  }

  queueAppend(mimeType: string, bytes: Uint8Array<ArrayBuffer>): void {
    const last = this.#queue.at(-1);
    if (last?.kind === "append" && last.mimeType === mimeType) {
      last.parts.push(bytes);
    } else {
      this.#queue.push({ kind: "append", mimeType, parts: [bytes] });
    }
  }

  queueRemoval(startS: number, endS: number): void {
    this.#queue.push({ kind: "remove", startS, endS });
  }

  /** Drops the queue and removes all media. */
  queueReset(): void {
    this.#queue = [];
    this.queueRemoval(0, Infinity);
  }

  isIdle(): boolean {
    return this.#current === undefined && this.#queue.length === 0;
  }

  isRemoving(): boolean {
    return this.#current?.kind === "remove" || this.#queue[0]?.kind === "remove";
  }

  /** An append to a full buffer stays queued until playback has freed space. */
  runNextOperation(): void {
    const operation = this.#queue[0];
    if (this.#current !== undefined || operation === undefined) {
      return;
    }
    if (operation.kind === "remove") {
      this.#buffer.remove(operation.startS, operation.endS);
    } else {
      // Another profile or level needs only its initialization segment, and WebKitGTK refuses this call.
      if (removeCodecParameters(operation.mimeType) !== removeCodecParameters(this.#mimeType)) {
        this.#buffer.changeType((this.#mimeType = operation.mimeType));
      }
      try {
        this.#buffer.appendBuffer(concatenateParts(operation.parts));
      } catch (error) {
        if (error instanceof DOMException && error.name === "QuotaExceededError") {
          this.#queue.splice(
            0,
            1,
            ...operation.parts.map((part) => ({ ...operation, parts: [part] })),
          );
          return;
        }
        throw error;
      }
    }
    this.#current = this.#queue.shift();
  }
}
