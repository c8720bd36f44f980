// The worker that hashes and flushes whole packs.

import { expose } from "comlink";

import initialize, { checkRecord, type RecordWriter, writeRecord } from "../generated/tab";
import moduleUrl from "../generated/tab_bg.wasm";
import { openStoreDirectory } from "./directory";

export interface WriterWorker extends RecordWriter {
  waitUntilReady(): Promise<void>;
  /** Call it before the methods of `RecordWriter`, while the page owns the store. */
  openStore(): Promise<void>;
}

const initialization = initialize({ module_or_path: moduleUrl });
let directory: FileSystemDirectoryHandle;

const api: WriterWorker = {
  waitUntilReady: () => initialization.then(() => undefined),
  async openStore() {
    directory = await openStoreDirectory();
  },
  writeRecord: (name, packBytes) => writeRecord(directory, name, packBytes),
  checkRecord: (name) => checkRecord(directory, name),
};

expose(api);
