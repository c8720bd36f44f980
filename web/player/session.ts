// The viewer's worker and the link that it has open.

import type { Remote } from "comlink";

import { type NodeWorker, startNodeWorker } from "../driver/node-worker";
import type { TitleView, Viewer } from "../generated/viewer";
import { fetchRouterUrls } from "../shared/http";
import type { ConnectionMode } from "./preferences";
import type { ViewerWorker } from "./worker";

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
    return Promise.race([title, this.#termination.promise]);
  }

  close(): void {
    this.#worker.terminate();
  }
}
