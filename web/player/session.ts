// The viewer's worker and the link that it has open.

import type { Remote } from "comlink";

import { type NodeWorker, startNodeWorker } from "../driver/node-worker";
import type { TitleView, Viewer } from "../generated/viewer";
import { fetchRouterUrls } from "../shared/http";
import type { ConnectionMode } from "./preferences";
import type { ViewerWorker } from "./worker";

/** Covers the download of the worker on a slow link, and the reader's own timeout. */
const OPEN_TIMEOUT_MS = 45_000;

export class Session {
  readonly mode: ConnectionMode;
  readonly viewer: Promise<Remote<Viewer>>;
  readonly #worker: NodeWorker<ViewerWorker>;
  /** Rejects when the worker is gone, because calls to it would never settle. */
  readonly #termination = Promise.withResolvers<never>();

  constructor(mode: ConnectionMode, handleCrash: (message: string) => void) {
    this.mode = mode;
    this.#worker = startNodeWorker((message) => {
      this.#termination.reject(new Error(message));
      handleCrash(message);
    });
    this.viewer = fetchRouterUrls("../config.json").then((routerUrls) =>
      this.#worker.api.startViewer(this.#worker.connections, {
        router_urls: routerUrls,
        is_relay_only: mode === "relay",
        is_sharing: mode === "sharing",
      }),
    );
  }

  open(link: string): Promise<TitleView> {
    const title = this.viewer.then((viewer) => viewer.open(link));
    const timeout = Promise.withResolvers<never>();
    const message = `the title did not open within ${OPEN_TIMEOUT_MS / 1000} seconds`;
    const timer = setTimeout(() => timeout.reject(new Error(message)), OPEN_TIMEOUT_MS);
    return Promise.race([title, this.#termination.promise, timeout.promise]).finally(() =>
      clearTimeout(timer),
    );
  }

  close(): void {
    this.#worker.terminate();
  }
}
