// The worker that holds the link's keys, and fetches, verifies and decrypts segments.

import { expose, proxy, type Remote } from "comlink";

import type { Connections } from "../driver/connections";
import { Links } from "../driver/links";
import { preconnectWebSocket, sortByOpening } from "../driver/sockets";
import { initSync, Viewer } from "../generated/viewer";
import type { Routers } from "../shared/http";

/** A seek uses up to this many prepared offers. */
const SPARE_OFFER_COUNT = 12;

/** A viewer has a gateway and a standby router. */
const SESSION_COUNT = 2;

/** `MAX_RACED_COUNT` of the viewer's sessions. */
const MAX_RACED_COUNT = 8;

let routerUrls: string[];
let racedCount: number;

/** Opens a WebSocket to a random router of each site while the module is still loading. */
function connectRouters({ data: { urls, sites } }: MessageEvent<Routers>): void {
  const ranked = urls.map((url) => ({ url, rank: Math.random() }));
  const shuffled = ranked.sort((first, second) => first.rank - second.rank).map(({ url }) => url);
  const siteUrls = sites.flatMap((site) => shuffled.find((url) => site.includes(url)) ?? []);
  routerUrls = [...new Set([...siteUrls, ...shuffled])];
  racedCount = Math.min(Math.max(siteUrls.length, SESSION_COUNT), MAX_RACED_COUNT);
  routerUrls.slice(0, racedCount).forEach(preconnectWebSocket);
  expose(api);
}

const api = {
  startViewer(
    connections: Remote<Connections>,
    module: WebAssembly.Module,
    initialBitS: number | undefined,
  ) {
    initSync({ module });
    const links = new Links(connections, SPARE_OFFER_COUNT);
    const viewer = new Viewer(links, sortByOpening(routerUrls), racedCount, initialBitS);
    return proxy(viewer);
  },
};

export type ViewerWorker = typeof api;

addEventListener("message", connectRouters, { once: true });
