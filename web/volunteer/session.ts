// Runs the tab while this page owns the profile's store.

import type { Remote } from "comlink";

import { startNodeWorker } from "../driver/node-worker";
import type { Volunteer, VolunteerStatus } from "../generated/tab";
import { formatError } from "../shared/format";
import { fetchRouterUrls } from "../shared/http";
import { eraseStoreDirectory } from "./directory";
import { convertToLimits, loadSettings } from "./settings";
import type { VolunteerWorker } from "./worker";

/** Elects the one page of a profile that uses the store. A held lock also prevents freezing. */
const LOCK_NAME = "blindcast.store";

export type SessionState =
  | { kind: "starting" | "standby" }
  | { kind: "running"; status: VolunteerStatus }
  | { kind: "failed"; message: string };

export class Session {
  readonly #abortController = new AbortController();
  #state: SessionState = { kind: "starting" };
  #volunteer?: Remote<Volunteer>;

  constructor() {
    this.#run().catch((error: unknown) => this.#fail(formatError(error)));
  }

  async getState(): Promise<SessionState> {
    return this.#volunteer === undefined
      ? this.#state
      : { kind: "running", status: await this.#volunteer.getStatus() };
  }

  async applySettings(): Promise<void> {
    const settings = loadSettings();
    await Promise.all([
      this.#volunteer?.setLimits(convertToLimits(settings)),
      this.#volunteer?.setPaused(settings.mode === "paused"),
    ]);
  }

  stop(): void {
    this.#volunteer = undefined;
    this.#abortController.abort();
  }

  #fail(message: string): void {
    this.#state = { kind: "failed", message };
    this.stop();
  }

  async #run(): Promise<void> {
    const { signal } = this.#abortController;
    const routerUrls = await fetchRouterUrls("config.json");
    this.#state = { kind: "standby" };
    await navigator.locks.request(LOCK_NAME, { signal }, async () => {
      signal.throwIfAborted();
      this.#state = { kind: "starting" };
      const worker = startNodeWorker<VolunteerWorker>((message) => this.#fail(message));
      const options = { router_urls: routerUrls, limits: convertToLimits(loadSettings()) };
      worker.api.startVolunteer(worker.connections, options).then(
        async (volunteer) => {
          this.#volunteer = volunteer;
          await this.applySettings();
        },
        (error: unknown) => this.#fail(formatError(error)),
      );
      await new Promise((resolve) => signal.addEventListener("abort", resolve));
      worker.terminate();
    });
  }
}

/** Deletes the identity and all packs, once no page uses them. */
export async function eraseStore(): Promise<void> {
  await navigator.locks.request(LOCK_NAME, eraseStoreDirectory);
}
