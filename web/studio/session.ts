// An unlocked member: the connection to the routers, the records and the tasks.

import { proxy, type Remote } from "comlink";

import { type NodeWorker, startNodeWorker } from "../driver/node-worker";
import type { OwnedTitle, Studio } from "../generated/studio";
import { isOriginalOf } from "./originals";
import type { Progress } from "./progress";
import { Records } from "./records";
import { listTemporaryFiles, removeTemporaryFile } from "./spool";
import type { Task, TaskResult } from "./tasks";
import { preventUnloadWhile } from "./unload-guard";
import type { Credentials, StudioWorker } from "./worker";

/** Each concurrent change of a title from another device costs one attempt. */
const MAX_ATTEMPT_COUNT = 8;

const TRANSFER_LOCK_NAME = "transfer";
const EDIT_LOCK_NAME = "edit";

export interface StudioConfig {
  router_urls: string[];
  storefront_url: string;
}

export interface TaskControl {
  reportProgress?: (progress: Progress) => void;
  signal?: AbortSignal;
}

/** Waits for the running tasks of all pages. */
export async function removeAllTemporaryFiles(): Promise<void> {
  await navigator.locks.request(TRANSFER_LOCK_NAME, () =>
    navigator.locks.request(EDIT_LOCK_NAME, async () => {
      await Promise.all((await listTemporaryFiles()).map(removeTemporaryFile));
    }),
  );
}

export class Session {
  #taskCount = 0;

  private constructor(
    readonly studio: Remote<Studio>,
    readonly records: Records,
    readonly credentials: Credentials,
    readonly storefrontUrl: URL,
  ) {
    preventUnloadWhile(() => this.#taskCount > 0);
  }

  static async open(
    worker: NodeWorker<StudioWorker>,
    config: StudioConfig,
    recoveryCode: string,
  ): Promise<Session> {
    const credentials = { routerUrls: config.router_urls, recoveryCode };
    const studio = await worker.api.openStudio(worker.connections, credentials);
    const records = new Records(await studio.getPublicKey());
    return new Session(studio, records, credentials, new URL("/", config.storefront_url));
  }

  /** Returns the most recently changed first. */
  async listTitles(): Promise<OwnedTitle[]> {
    const { titles } = await this.studio.listTitles();
    return titles.sort((first, second) => second.updated_at - first.updated_at);
  }

  /** Across all of Studio's pages, runs one transfer and one edit at a time. */
  async runTask(task: Task, control: TaskControl = {}): Promise<TaskResult> {
    const lockName = task.kind === "edit" ? EDIT_LOCK_NAME : TRANSFER_LOCK_NAME;
    const runAttempts = async () => {
      for (let attempt = 1; ; attempt++) {
        try {
          return await this.#runAttempt(task, control);
        } catch (error) {
          if ((error as Error).name !== "BaseChangedError" || attempt === MAX_ATTEMPT_COUNT) {
            throw error;
          }
        }
      }
    };
    this.#taskCount++;
    try {
      return await navigator.locks.request(lockName, { signal: control.signal }, runAttempts);
    } finally {
      this.#taskCount--;
    }
  }

  async saveOriginal(task: Task & { kind: "original" }, control: TaskControl): Promise<void> {
    const { filmId } = task;
    const { titleId } = await this.runTask(task, control);
    const saved = (await this.listTitles()).find(({ id }) => id === titleId);
    if (saved && !isOriginalOf(saved, filmId)) {
      // The file was first saved by the command line, or for another film.
      await this.runTask({ kind: "edit", titleId, edit: {}, addedFilmId: filmId }, control);
    }
  }

  #runAttempt(task: Task, { reportProgress, signal }: TaskControl): Promise<TaskResult> {
    let worker: NodeWorker<StudioWorker> | undefined;
    return new Promise<TaskResult>((resolve, reject) => {
      const { api, connections } = (worker = startNodeWorker<StudioWorker>((message) =>
        reject(new Error(message)),
      ));
      signal?.addEventListener("abort", () => reject(new DOMException("paused", "AbortError")));
      const listener = proxy((progress: Progress) => reportProgress?.(progress));
      api
        .loadModule()
        .then(() => api.runTask(connections, this.credentials, task, listener))
        .then(resolve, reject);
    }).finally(() => worker?.terminate());
  }
}
