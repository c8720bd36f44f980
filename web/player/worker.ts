// The worker that holds the link's keys, and fetches, verifies and decrypts segments.

import { expose, proxy, type Remote } from "comlink";

import type { Connections } from "../driver/connections";
import { Links } from "../driver/links";
import initialize, { Viewer, type ViewerOptions } from "../generated/viewer";
import moduleUrl from "../generated/viewer_bg.wasm";
import { formatError } from "../shared/format";

/** A seek uses up to this many prepared offers. */
const SPARE_OFFER_COUNT = 12;

const api = {
  async startViewer(connections: Remote<Connections>, options: ViewerOptions) {
    await initialize({ module_or_path: moduleUrl }).catch((cause: unknown) => {
      throw new Error(`the module viewer_bg.wasm could not be loaded: ${formatError(cause)}`);
    });
    return proxy(new Viewer(new Links(connections, SPARE_OFFER_COUNT), options));
  },
};

export type ViewerWorker = typeof api;

expose(api);
