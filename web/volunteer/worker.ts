// The worker that runs the tab's state machine, sockets and timers.

import { expose, proxy, type Remote, transfer, wrap } from "comlink";

import type { Connections } from "../driver/connections";
import { Links } from "../driver/links";
import initialize, {
  type TabLimits,
  Volunteer,
  type VolunteerOptions,
  type VolunteerStatus,
} from "../generated/tab";
import moduleUrl from "../generated/tab_bg.wasm";
import { openStoreDirectory } from "./directory";
import { isStoredInMemory } from "./memory-storage";
import type { WriterWorker } from "./writer";

/** The disk limit where the browser keeps its storage in memory. */
const MAX_IN_MEMORY_QUOTA_BYTES = 250e6;

/** Time between checks of the store and saves of the counters. */
const MAINTENANCE_INTERVAL_MS = 1000;

export type Status = VolunteerStatus & { isInMemory: boolean };

export interface RunningVolunteer {
  applySettings(limits: TabLimits, isPaused: boolean): void;
  getStatus(isVisible: boolean): Promise<Status>;
}

function startRecordWriter(): WriterWorker {
  const worker = new Worker(new URL("writer.js", import.meta.url), { type: "module" });
  worker.onerror = (event) => {
    // An `ErrorEvent` propagates to the page by itself.
    if (!(event instanceof ErrorEvent)) {
      reportError(new Error("writer.js could not be loaded"));
    }
  };
  const writer = wrap<WriterWorker>(worker);
  return {
    waitUntilReady: () => writer.waitUntilReady(),
    openStore: () => writer.openStore(),
    writeRecord: (name, bytes) => writer.writeRecord(name, transfer(bytes, [bytes.buffer])),
    checkRecord: (name) => writer.checkRecord(name),
  };
}

const writer = startRecordWriter();

const api = {
  /** Call it before `startVolunteer`, which then needs nothing from the pages' server. */
  async loadModules(): Promise<void> {
    await Promise.all([initialize({ module_or_path: moduleUrl }), writer.waitUntilReady()]);
  },

  async startVolunteer(connections: Remote<Connections>, options: VolunteerOptions) {
    const directory = await openStoreDirectory();
    await writer.openStore();
    // The probe fails at the browser's quota, where nothing more can be stored in any case.
    const isInMemory = await isStoredInMemory(directory).catch(() => false);
    const maxQuotaBytes = isInMemory ? MAX_IN_MEMORY_QUOTA_BYTES : Infinity;
    const capLimits = (limits: TabLimits) => ({
      ...limits,
      quota_bytes: Math.min(limits.quota_bytes, maxQuotaBytes),
    });
    const volunteer = await Volunteer.start(new Links(connections), directory, writer, {
      ...options,
      limits: capLimits(options.limits),
    });
    let pendingSave = Promise.resolve();
    const saveUsage = () => (pendingSave = pendingSave.then(() => volunteer.saveUsage()));
    const maintainStore = async () => {
      await volunteer.checkStore();
      await saveUsage();
      setTimeout(() => void maintainStore(), MAINTENANCE_INTERVAL_MS);
    };
    void maintainStore();
    return proxy<RunningVolunteer>({
      applySettings(limits, isPaused) {
        volunteer.setLimits(capLimits(limits));
        volunteer.setPaused(isPaused);
      },
      async getStatus(isVisible) {
        if (isVisible) {
          volunteer.requestLastReplicaCount();
        }
        const status = volunteer.getStatus();
        // What the page has displayed survives a reload.
        await saveUsage();
        return { ...status, isInMemory };
      },
    });
  },
};

export type VolunteerWorker = typeof api;

expose(api);
