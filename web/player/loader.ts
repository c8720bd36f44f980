// The hls.js loader. All of its data comes from the viewer, which verifies before it decrypts.

import type { Remote } from "comlink";
import {
  type HlsConfig,
  type Loader,
  type LoaderCallbacks,
  type LoaderConfiguration,
  type LoaderContext,
  LoadStats,
} from "hls.js";

import type { Loaded, LoadRequest, Viewer } from "../generated/viewer";

const RETRY_DELAY_MS = 1000;

/** No request for this origin reaches the network. */
export const BASE_URL = "blindcast://title/";

let lastRequestId = 0;

export interface LoaderSource {
  viewer: Remote<Viewer>;
  chapters: LoadRequest["chapters"];
  isUrgent(): boolean;
  /** Reports the latest error of a load, and `undefined` once that load has ended. */
  setError(loader: object, error: Error | undefined): void;
}

export function allocateRequestId(): number {
  return ++lastRequestId;
}

/**
 * A load is repeated until it succeeds or is aborted. hls.js never sees the error, because it would
 * skip the segment or give up, whereas the player reports the error and resumes by itself.
 */
export function createLoaderClass(source: LoaderSource): HlsConfig["loader"] {
  return class implements Loader<LoaderContext> {
    context: LoaderContext | null = null;
    readonly stats = new LoadStats();
    readonly #id = allocateRequestId();
    #callbacks?: LoaderCallbacks<LoaderContext>;

    load(
      context: LoaderContext,
      _: LoaderConfiguration,
      callbacks: LoaderCallbacks<LoaderContext>,
    ) {
      this.context = context;
      this.#callbacks = callbacks;
      this.stats.loading.start = performance.now();
      this.#request(context);
    }

    abort(): void {
      const callbacks = this.#callbacks;
      this.destroy();
      if (callbacks !== undefined && this.context !== null) {
        this.stats.aborted = true;
        callbacks.onAbort?.(this.stats, this.context, null);
      }
    }

    destroy(): void {
      if (this.#callbacks !== undefined) {
        this.#callbacks = undefined;
        source.setError(this, undefined);
        void source.viewer.abort(this.#id);
      }
    }

    #request(context: LoaderContext): void {
      if (this.#callbacks === undefined) {
        return;
      }
      const { viewer, chapters } = source;
      viewer.load({ id: this.#id, url: context.url, chapters, is_urgent: source.isUrgent() }).then(
        (loaded) => this.#complete(context, loaded),
        (error: unknown) => this.#retry(context, error as Error),
      );
    }

    #retry(context: LoaderContext, error: Error): void {
      if (error.name === "AbortError") {
        // The load had joined the read of a seek that a later seek canceled.
        this.#request(context);
      } else if (this.#callbacks !== undefined) {
        source.setError(this, error);
        setTimeout(() => this.#request(context), RETRY_DELAY_MS);
      }
    }

    #complete(context: LoaderContext, { bytes, transfer_ms: transferMs }: Loaded): void {
      const { stats } = this;
      const callbacks = this.#callbacks;
      this.#callbacks = undefined;
      source.setError(this, undefined);
      stats.loading.end = performance.now();
      stats.loading.first = Math.max(stats.loading.end - transferMs, stats.loading.start);
      stats.loaded = stats.total = bytes.length;
      const data = context.responseType === "text" ? new TextDecoder().decode(bytes) : bytes.buffer;
      callbacks?.onSuccess({ url: context.url, data }, stats, context, null);
    }
  };
}
