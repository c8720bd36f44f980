// The viewer's worker and the link that it has open.

import type { Remote } from "comlink";

import { type NodeWorker, startNodeWorker } from "../driver/node-worker";
import type { TitleView, Viewer } from "../generated/viewer";
import moduleUrl from "../generated/viewer_bg.wasm";
import { formatError } from "../shared/format";
import { fetchRouterUrls } from "../shared/http";
import type { ConnectionMode } from "./preferences";
import type { ViewerWorker } from "./worker";

/** Covers the download of the worker on a slow link, and the reader's own timeout. */
const OPEN_TIMEOUT_MS = 45_000;

/** Runs here and not in the worker, because only the page's requests use its preloads. */
async function compileModule(): Promise<WebAssembly.Module> {
  try {
    // The bundler replaces the import with a URL, unlike the generated declaration.
    return await WebAssembly.compileStreaming(fetch(moduleUrl as unknown as string));
  } catch (cause) {
    throw new Error(`the module viewer_bg.wasm could not be loaded: ${formatError(cause)}`, {
      cause,
    });
  }
}

/** Returns the rate at which the module was downloaded, unless it came from the cache. */
function measureModuleBitS(): number | undefined {
  const entries = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
  const entry = entries.findLast(({ name }) => name.endsWith(".wasm"));
  const isDownloaded =
    entry && entry.encodedBodySize > 0 && entry.transferSize > entry.encodedBodySize;
  return isDownloaded ? (8000 * entry.transferSize) / entry.duration : undefined;
}

/** A worker's own request for its script would skip the preload, and cost a round trip. */
async function fetchWorkerScript(): Promise<Blob> {
  const response = await fetch("worker.js").catch(() => undefined);
  if (!response?.ok) {
    throw new Error("worker.js could not be loaded");
  }
  return new Blob([await response.text()], { type: "text/javascript" });
}

export class Session {
  readonly viewer: Promise<Remote<Viewer>>;
  readonly #worker: Promise<NodeWorker<ViewerWorker>>;
  #mode: ConnectionMode = "relay";
  /** Fails the pending `open`, because calls to a worker that is gone never settle. */
  #rejectOpen?: (error: Error) => void;

  constructor(handleCrash: (message: string) => void) {
    const handleWorkerCrash = (message: string) => {
      this.#rejectOpen?.(new Error(message));
      handleCrash(message);
    };
    this.#worker = fetchWorkerScript().then((script) =>
      startNodeWorker(handleWorkerCrash, URL.createObjectURL(script)),
    );
    const connected = Promise.all([this.#worker, fetchRouterUrls("../config.json")]).then(
      async ([worker, urls]) => {
        await worker.api.connectRouters(worker.connections, urls);
        return worker;
      },
    );
    this.viewer = Promise.all([compileModule(), connected]).then(([module, { api }]) =>
      api.startViewer(module, measureModuleBitS()),
    );
  }

  /** A session starts in relay mode. It returns false for a change that needs a new session. */
  setMode(mode: ConnectionMode): boolean {
    if (this.#mode === "relay" && mode !== "relay") {
      this.#mode = mode;
      // `open` reports a viewer that failed to start.
      this.viewer.then((viewer) => viewer.allowPeers(mode === "sharing")).catch(() => undefined);
    }
    return this.#mode === mode;
  }

  open(link: string): Promise<TitleView> {
    return new Promise((resolve, reject) => {
      const message = `the title did not open within ${OPEN_TIMEOUT_MS / 1000} seconds`;
      const timer = setTimeout(() => reject(new Error(message)), OPEN_TIMEOUT_MS);
      this.#rejectOpen = reject;
      const title = this.viewer.then((viewer) => viewer.open(link));
      title.finally(() => clearTimeout(timer)).then(resolve, reject);
    });
  }

  close(): void {
    this.#worker.then((worker) => worker.terminate()).catch(() => undefined);
  }
}
