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

let links: Links;
let routerUrls: string[];

const api = {
  /** Opens WebSockets to random routers while the module is still loading. */
  connectRouters(connections: Remote<Connections>, urls: string[]): void {
    const ranked = urls.map((url) => ({ url, rank: Math.random() }));
    routerUrls = ranked.sort((first, second) => first.rank - second.rank).map(({ url }) => url);
    links = new Links(connections, SPARE_OFFER_COUNT);
    routerUrls.slice(0, SESSION_COUNT).forEach(preconnectWebSocket);
  },

  startViewer(module: WebAssembly.Module, initialBitS: number | undefined) {
    initSync({ module });
    return proxy(new Viewer(links, routerUrls, initialBitS));
  },
};

export type ViewerWorker = typeof api;

expose(api);
