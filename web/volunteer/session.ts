// Runs the tab while this page owns the profile's store, and restarts it after a failure.

import type { Remote } from "comlink";

import { type NodeWorker, startNodeWorker } from "../driver/node-worker";
import { formatError } from "../shared/format";
import { fetchRouters } from "../shared/http";
import { eraseStoreDirectory } from "./directory";
import { convertToLimits, getSettings } from "./settings";
import { OwnerChannel } from "./owner-channel";
import type { RunningVolunteer, Status, VolunteerWorker } from "./worker";

/** Elects the one page of a profile that uses the store. A held lock also prevents freezing. */
const LOCK_NAME = "blindcast.store";

/** The delay before a restart doubles between these values. */
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 30_000;

/** Covers the download of both workers and their module on a slow link. */
const LOAD_TIMEOUT_MS = 60_000;

/** The profile's packs are offline while a page that takes over waits for its server. */
const REFRESH_TIMEOUT_MS = 2000;

/** A synchronous storage call can block the worker for good if the storage is cleared during it. */
const STATUS_TIMEOUT_MS = 15_000;

async function rejectAfterTimeout<T>(
  task: string,
  timeoutMs: number,
  result: Promise<T>,
): Promise<T> {
  let timer: number | undefined;
  const timeout = new Promise<never>((_, reject) => {
    const message = `${task} took more than ${timeoutMs / 1000} seconds.`;
    timer = setTimeout(() => reject(new Error(message)), timeoutMs);
  });
  return Promise.race([result, timeout]).finally(() => clearTimeout(timer));
}

/** Everything that a tab needs from the router that serves the page. */
interface Program {
  routerUrls: string[];
  worker: NodeWorker<VolunteerWorker>;
  /** Rejects when the worker fails. */
  crash: Promise<never>;
}

async function loadProgram(): Promise<Program> {
  const { urls: routerUrls } = await fetchRouters("config.json");
  let rejectCrash: (error: Error) => void;
  const crash = new Promise<never>((_, reject) => (rejectCrash = reject));
  const worker = startNodeWorker<VolunteerWorker>((message) => rejectCrash(new Error(message)));
  try {
    const loading = Promise.race([worker.api.loadModules(), crash]);
    await rejectAfterTimeout("Loading the program", LOAD_TIMEOUT_MS, loading);
  } catch (error) {
    worker.terminate();
    throw error;
  }
  return { routerUrls, worker, crash };
}

/** The routers may have changed while the page stood by. */
async function refreshRouters(program: Program): Promise<Program> {
  const request = fetchRouters("config.json");
  return rejectAfterTimeout("Listing the routers", REFRESH_TIMEOUT_MS, request).then(
    ({ urls }) => ({ ...program, routerUrls: urls }),
    () => program,
  );
}

export type SessionState =
  | { kind: "starting" }
  | { kind: "standby"; ownerStatus?: Status; isOwnerSilent?: boolean }
  | { kind: "running"; status: Status }
  | { kind: "retrying"; message: string };

export class Session {
  readonly #abortController = new AbortController();
  readonly #ownerChannel = new OwnerChannel(async () => this.#volunteer?.getStatus(true));
  #state: SessionState = { kind: "starting" };
  #volunteer?: Remote<RunningVolunteer>;
  #failWorker?: (error: unknown) => void;

  constructor() {
    void this.#runUntilStopped();
  }

  async getState(): Promise<SessionState> {
    if (this.#volunteer === undefined) {
      return this.#state.kind === "standby" && !document.hidden
        ? {
            kind: "standby",
            ownerStatus: this.#ownerChannel.pollStatus(),
            isOwnerSilent: this.#ownerChannel.isOwnerSilent(),
          }
        : this.#state;
    }
    const failWorker = this.#failWorker;
    try {
      const request = this.#volunteer.getStatus(!document.hidden);
      const status = await rejectAfterTimeout("Reading the status", STATUS_TIMEOUT_MS, request);
      return { kind: "running", status };
    } catch (error) {
      failWorker?.(error);
      // The request may belong to a worker that has been replaced since.
      return failWorker === this.#failWorker
        ? { kind: "retrying", message: formatError(error) }
        : this.getState();
    }
  }

  applySettings(settings = getSettings()): void {
    void this.#volunteer?.applySettings(convertToLimits(settings), settings.mode === "paused");
  }

  stop(): void {
    this.#volunteer = undefined;
    this.#ownerChannel.close();
    this.#abortController.abort();
  }

  async #runUntilStopped(): Promise<void> {
    const { signal } = this.#abortController;
    for (let delayMs = MIN_RETRY_DELAY_MS; !signal.aborted; delayMs *= 2) {
      await this.#runWithLock(signal).catch((error: unknown) => {
        this.#state = { kind: "retrying", message: formatError(error) };
      });
      delayMs = Math.min(delayMs, MAX_RETRY_DELAY_MS);
      await new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random() / 2)));
    }
  }

  async #runWithLock(signal: AbortSignal): Promise<void> {
    const hasRun = await navigator.locks.request(LOCK_NAME, { ifAvailable: true }, async (lock) => {
      await (lock && this.#runProgram(await loadProgram(), signal));
      return lock !== null;
    });
    if (hasRun) {
      return;
    }
    // The router that serves the program may be down when this page takes over.
    const program = await loadProgram().catch(() => undefined);
    this.#state = { kind: "standby" };
    await navigator.locks
      .request(LOCK_NAME, { signal }, async () => {
        this.#state = { kind: "starting" };
        await this.#runProgram(await (program ? refreshRouters(program) : loadProgram()), signal);
      })
      .finally(() => program?.worker.terminate());
  }

  /** Returns when `signal` aborts, and throws when the worker fails. */
  async #runProgram({ routerUrls, worker, crash }: Program, signal: AbortSignal): Promise<void> {
    try {
      signal.throwIfAborted();
      await new Promise((resolve, reject) => {
        signal.onabort = resolve;
        crash.catch(reject);
        this.#failWorker = reject;
        const start = async () => {
          const options = { router_urls: routerUrls, limits: convertToLimits(getSettings()) };
          this.#volunteer = await worker.api.startVolunteer(worker.connections, options);
          this.applySettings();
        };
        start().catch(reject);
      });
    } finally {
      this.#volunteer = undefined;
      worker.terminate();
    }
  }
}

/** Deletes the identity, the counters and all packs, once no page uses them. */
export async function eraseStore(): Promise<void> {
  await navigator.locks.request(LOCK_NAME, eraseStoreDirectory);
}
