// Runs the tab while this page owns the profile's store, and restarts it after a failure.

import type { Remote } from "comlink";

import { startNodeWorker } from "../driver/node-worker";
import { formatError } from "../shared/format";
import { fetchRouters } from "../shared/http";
import { eraseStoreDirectory } from "./directory";
import { convertToLimits, loadSettings } from "./settings";
import type { RunningVolunteer, Status, VolunteerWorker } from "./worker";

/** Elects the one page of a profile that uses the store. A held lock also prevents freezing. */
const LOCK_NAME = "blindcast.store";

/** The delay before a restart doubles between these values. */
const MIN_RETRY_DELAY_MS = 1000;
const MAX_RETRY_DELAY_MS = 30_000;

/** Covers the download of both workers and their module on a slow link. */
const LOAD_TIMEOUT_MS = 60_000;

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

export type SessionState =
  | { kind: "starting" | "standby" }
  | { kind: "running"; status: Status }
  | { kind: "retrying"; message: string };

export class Session {
  readonly #abortController = new AbortController();
  #state: SessionState = { kind: "standby" };
  #volunteer?: Remote<RunningVolunteer>;
  #failWorker?: (error: unknown) => void;

  constructor() {
    void this.#runUntilStopped();
  }

  async getState(): Promise<SessionState> {
    if (this.#volunteer === undefined) {
      return this.#state;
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

  applySettings(settings = loadSettings()): void {
    void this.#volunteer?.applySettings(convertToLimits(settings), settings.mode === "paused");
  }

  stop(): void {
    this.#volunteer = undefined;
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
      await (lock && this.#runWorker(signal));
      return lock !== null;
    });
    if (!hasRun) {
      this.#state = { kind: "standby" };
      await navigator.locks.request(LOCK_NAME, { signal }, () => this.#runWorker(signal));
    }
  }

  /** Returns when `signal` aborts, and throws when the worker fails. */
  async #runWorker(signal: AbortSignal): Promise<void> {
    if (this.#state.kind === "standby") {
      this.#state = { kind: "starting" };
    }
    const { urls: routerUrls } = await fetchRouters("config.json");
    signal.throwIfAborted();
    let terminateWorker: (() => void) | undefined;
    try {
      await new Promise((resolve, reject) => {
        signal.onabort = resolve;
        const worker = startNodeWorker<VolunteerWorker>((message) => reject(new Error(message)));
        terminateWorker = () => worker.terminate();
        this.#failWorker = reject;
        const start = async () => {
          await rejectAfterTimeout(
            "Loading the program",
            LOAD_TIMEOUT_MS,
            worker.api.loadModules(),
          );
          const options = { router_urls: routerUrls, limits: convertToLimits(loadSettings()) };
          this.#volunteer = await worker.api.startVolunteer(worker.connections, options);
          this.applySettings();
        };
        start().catch(reject);
      });
    } finally {
      this.#volunteer = undefined;
      terminateWorker?.();
    }
  }
}

/** Deletes the identity, the counters and all packs, once no page uses them. */
export async function eraseStore(): Promise<void> {
  await navigator.locks.request(LOCK_NAME, eraseStoreDirectory);
}
