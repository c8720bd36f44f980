// The viewer's worker and the link that it has open.

import type { Remote } from "comlink";

import { type NodeWorker, wrapNodeWorker } from "../driver/node-worker";
import type { TitleView, Viewer } from "../generated/viewer";
import { launchWorker, takeInitialWorker } from "./launch";
import type { ConnectionMode } from "./preferences";
import { HAS_WEBRTC } from "./support";
import type { ViewerWorker } from "./worker";

/** Covers the download of the worker on a slow link, and the reader's own timeout. */
const OPEN_TIMEOUT_MS = 45_000;

/** The first seek's offers, and the probe of the routers. */
const FIRST_CONNECTION_COUNT = 13;

/** Returns the rate at which the module was downloaded, unless it came from the cache. */
function measureModuleBitS(): number | undefined {
  const entries = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
  const entry = entries.findLast(({ name }) => name.endsWith(".wasm"));
  const isDownloaded =
    entry && entry.encodedBodySize > 0 && entry.transferSize > entry.encodedBodySize;
  return isDownloaded ? (8000 * entry.transferSize) / entry.duration : undefined;
}

export class Session {
  readonly viewer: Promise<Remote<Viewer>>;
  readonly #worker: NodeWorker<ViewerWorker>;
  /** A call to it precedes the caller's later calls, which one through `viewer` does not. */
  #startedViewer?: Remote<Viewer>;
  #mode: ConnectionMode = "relay";
  /** The viewer contacts peers only if the routers are busy. */
  #isDeferred = false;
  /** Fails the pending `open`, because calls to a worker that is gone never settle. */
  #rejectOpen?: (error: Error) => void;

  constructor(
    handleCrash: (message: string) => void,
    launched = takeInitialWorker() ?? launchWorker(),
  ) {
    const handleWorkerCrash = (message: string) => {
      this.#rejectOpen?.(new Error(message));
      handleCrash(message);
    };
    this.#worker = wrapNodeWorker(launched.worker, handleWorkerCrash);
    const { api, connections } = this.#worker;
    this.viewer = launched.module.then(
      async (module) =>
        (this.#startedViewer = await api.startViewer(connections, module, measureModuleBitS())),
    );
  }

  /** A session starts in relay mode. It returns false for a change that needs a new session. */
  setMode(mode: ConnectionMode): boolean {
    if (!HAS_WEBRTC) {
      return true;
    }
    if (this.#isDeferred ? this.#mode === mode : this.#mode === "relay" && mode !== "relay") {
      [this.#mode, this.#isDeferred] = [mode, false];
      // `open` reports a viewer that failed to start.
      this.viewer.then((viewer) => viewer.allowPeers(mode === "sharing")).catch(() => undefined);
    }
    return this.#mode === mode;
  }

  /** Does the work for a later change to `mode` that needs no UDP. */
  anticipateMode(mode: ConnectionMode): void {
    if (HAS_WEBRTC && mode !== "relay") {
      // The main thread is idle once the viewer has started and waits for routers.
      this.viewer
        .then(() => this.#worker.connections.constructInAdvance(FIRST_CONNECTION_COUNT))
        .catch(() => undefined);
    }
  }

  /** Leaves relay mode, but until the next `setMode` uses peers only if the routers are busy. */
  prepareMode(mode: ConnectionMode): void {
    if (HAS_WEBRTC && this.#mode === "relay" && mode !== "relay") {
      [this.#mode, this.#isDeferred] = [mode, true];
      void this.#startedViewer?.allowPeersIfBusy(mode === "sharing");
    }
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

  /** A pending `open` fails. */
  close(): void {
    this.#rejectOpen?.(new DOMException("the session was closed", "AbortError"));
    this.#worker.terminate();
  }
}
