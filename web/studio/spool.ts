// Temporary files in OPFS, and the finished steps of an upload, from which it resumes.

import type { WritableFile } from "../generated/studio";
import type { Records } from "./records";

/** The part of `FileSystemSyncAccessHandle` in use, which TypeScript declares only for workers. */
interface SyncAccessHandle {
  read(buffer: Uint8Array, options: { at: number }): number;
  write(bytes: Uint8Array, options: { at: number }): number;
  truncate(length: number): void;
  getSize(): number;
  flush(): void;
  close(): void;
}

export class TemporaryFile implements WritableFile {
  private constructor(
    readonly entry: FileSystemFileHandle,
    readonly handle: SyncAccessHandle,
  ) {}

  static async open(name: string): Promise<TemporaryFile> {
    const directory = await navigator.storage.getDirectory();
    const entry = (await directory.getFileHandle(name, {
      create: true,
    })) as FileSystemFileHandle & {
      createSyncAccessHandle(): Promise<SyncAccessHandle>;
    };
    return new TemporaryFile(entry, await retryWhileLocked(() => entry.createSyncAccessHandle()));
  }

  readExact(offset: number, buffer: Uint8Array): void {
    if (this.handle.read(buffer, { at: offset }) !== buffer.length) {
      throw new Error("the browser has cleared Studio's temporary files");
    }
  }

  writeAll(offset: number, bytes: Uint8Array): void {
    if (this.handle.write(bytes, { at: offset }) !== bytes.length) {
      throw new DOMException("the disk is full", "QuotaExceededError");
    }
  }

  async remove(): Promise<void> {
    this.handle.close();
    await removeTemporaryFile(this.entry.name);
  }
}

const LOCK_RETRY_COUNT = 50;
const LOCK_RETRY_INTERVAL_MS = 200;

/** A worker that was terminated releases its files a moment later. */
async function retryWhileLocked<T>(operation: () => Promise<T>): Promise<T> {
  for (let attempt = 0; ; attempt++) {
    try {
      return await operation();
    } catch (error) {
      if ((error as Error).name !== "NoModificationAllowedError" || attempt === LOCK_RETRY_COUNT) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, LOCK_RETRY_INTERVAL_MS));
    }
  }
}

export async function listTemporaryFiles(): Promise<string[]> {
  const names = [];
  for await (const entry of (await navigator.storage.getDirectory()).values()) {
    if (entry.kind === "file") {
      names.push(entry.name);
    }
  }
  return names;
}

export async function removeTemporaryFile(name: string): Promise<void> {
  const directory = await navigator.storage.getDirectory();
  await directory.getFileHandle(name, { create: true });
  await retryWhileLocked(() => directory.removeEntry(name));
}

/** Deletes the finished steps of an upload, and their samples. */
export async function discardSteps(records: Records, titleId: string): Promise<void> {
  await records.deleteAll("step", titleId);
  await removeTemporaryFile(titleId);
}

/** Bytes that are hashed at a time. */
const HASH_BLOCK_LENGTH = 4 << 20;

interface Step<T> {
  result: T;
  /** The range of the file that the step appended. */
  start: number;
  end: number;
  digest: string;
}

/** An append-only file of encoded samples. Its steps run in the same order in every attempt. */
export class Spool {
  #length = 0;

  constructor(
    readonly file: TemporaryFile,
    /** Without it, no step is stored. A step's result depends on the packaging version. */
    readonly store?: { records: Records; packagingVersion: number },
  ) {}

  get length(): number {
    return this.#length;
  }

  /** Returns the offset of `bytes`. */
  append(bytes: Uint8Array): number {
    this.file.writeAll(this.#length, bytes);
    this.#length += bytes.length;
    return this.#length - bytes.length;
  }

  /** Returns the stored result of step `name` if its bytes are intact, and otherwise runs it. */
  async runStep<T>(name: string, run: () => Promise<T>): Promise<T> {
    const id = [this.file.entry.name, this.store?.packagingVersion, name].join("/");
    const start = this.#length;
    let step = (await this.store?.records.get("step", id)) as Step<T> | undefined;
    if (
      step?.start !== start ||
      step.end > this.file.handle.getSize() ||
      step.digest !== (await this.#hashRange(start, step.end))
    ) {
      const result = await run();
      step = {
        result,
        start,
        end: this.#length,
        digest: await this.#hashRange(start, this.#length),
      };
      await this.store?.records.set("step", id, step);
    }
    this.#length = step.end;
    return step.result;
  }

  async #hashRange(start: number, end: number): Promise<string> {
    const buffer = new Uint8Array(Math.min(HASH_BLOCK_LENGTH, end - start));
    const digests = [];
    for (let offset = start; offset < end; offset += buffer.length) {
      const block = buffer.subarray(0, end - offset);
      this.file.readExact(offset, block);
      digests.push(new Uint32Array(await crypto.subtle.digest("SHA-256", block), 0, 4).join());
    }
    return digests.join();
  }
}
