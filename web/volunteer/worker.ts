// The worker that runs the tab's state machine, sockets and timers.

import { expose, proxy, type Remote, transfer, wrap } from "comlink";

import type { Connections } from "../driver/connections";
import { Links } from "../driver/links";
import initialize, { type RecordWriter, Volunteer, type VolunteerOptions } from "../generated/tab";
import moduleUrl from "../generated/tab_bg.wasm";
import { openStoreDirectory } from "./directory";

function startRecordWriter(): RecordWriter {
  const worker = new Worker(new URL("writer.js", import.meta.url), { type: "module" });
  worker.onerror = (event) => {
    // An `ErrorEvent` propagates to the page by itself.
    if (!(event instanceof ErrorEvent)) {
      reportError(new Error("writer.js could not be loaded"));
    }
  };
  const writer = wrap<RecordWriter>(worker);
  return {
    writeRecord: (name, bytes) => writer.writeRecord(name, transfer(bytes, [bytes.buffer])),
    checkRecord: (name) => writer.checkRecord(name),
  };
}

const api = {
  async startVolunteer(connections: Remote<Connections>, options: VolunteerOptions) {
    const writer = startRecordWriter();
    await initialize({ module_or_path: moduleUrl });
    const directory = await openStoreDirectory();
    return proxy(await Volunteer.start(new Links(connections), directory, writer, options));
  },
};

export type VolunteerWorker = typeof api;

expose(api);
