// Gives a page that stands by the status of the page that owns the store.

import type { Status } from "./worker";

const CHANNEL_NAME = "blindcast.status";

/** An owner that is frozen or closed does not answer, and its status is then unknown. */
const MAX_STATUS_AGE_MS = 5000;

export class OwnerChannel {
  readonly #channel = new BroadcastChannel(CHANNEL_NAME);
  #answer?: { status: Status; timeMs: number };
  /** The time of the oldest request that no answer has followed. */
  #requestMs?: number;

  /** `getOwnStatus` returns `undefined` unless this page owns the store. */
  constructor(getOwnStatus: () => Promise<Status | undefined>) {
    const answerRequest = async () => {
      const status = await getOwnStatus();
      if (status !== undefined) {
        this.#channel.postMessage(status);
      }
    };
    this.#channel.onmessage = ({ data }: MessageEvent<Status | "request">) => {
      if (data === "request") {
        // The owner's session handles a failure of its worker.
        answerRequest().catch(() => undefined);
      } else {
        this.#answer = { status: data, timeMs: performance.now() };
        this.#requestMs = undefined;
      }
    };
  }

  /** Requests the owner's status, and returns its previous answer while that is recent. */
  pollStatus(): Status | undefined {
    this.#channel.postMessage("request");
    this.#requestMs ??= performance.now();
    const { status, timeMs = -Infinity } = this.#answer ?? {};
    return performance.now() - timeMs < MAX_STATUS_AGE_MS ? status : undefined;
  }

  isOwnerSilent(): boolean {
    return performance.now() - (this.#requestMs ?? Infinity) > MAX_STATUS_AGE_MS;
  }

  close(): void {
    this.#channel.close();
  }
}
