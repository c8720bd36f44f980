// The worker that holds the link's keys, and fetches, verifies and decrypts segments.

import { expose, proxy, type Remote } from "comlink";

import type { Connections } from "../driver/connections";
import { Links } from "../driver/links";
import { preconnectWebSocket } from "../driver/sockets";
import { initSync, Viewer } from "../generated/viewer";

/** A seek uses up to this many prepared offers. */
const SPARE_OFFER_COUNT = 12;

/** A viewer has a gateway and a standby router. */
const SESSION_COUNT = 2;

let routerUrls: string[];

/** Opens WebSockets to random routers while the module is still loading. */
function connectRouters({ data: urls }: MessageEvent<string[]>): void {
  const ranked = urls.map((url) => ({ url, rank: Math.random() }));
  routerUrls = ranked.sort((first, second) => first.rank - second.rank).map(({ url }) => url);
  routerUrls.slice(0, SESSION_COUNT).forEach(preconnectWebSocket);
  expose(api);
}

const api = {
  startViewer(
    connections: Remote<Connections>,
    module: WebAssembly.Module,
    initialBitS: number | undefined,
  ) {
    initSync({ module });
    return proxy(new Viewer(new Links(connections, SPARE_OFFER_COUNT), routerUrls, initialBitS));
  },
};

export type ViewerWorker = typeof api;

addEventListener("message", connectRouters, { once: true });
