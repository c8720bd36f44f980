// The cluster's edges, as its routers report them.

import type { Edge, RouterEntry } from "./overview";

/** Every router reports every running edge that it knows, and the absent ones that had joined it. */
export function collectEdges(routers: RouterEntry[]): {
  loadsByUrl: Map<string, Edge["load"]>;
  absentUrls: string[];
} {
  const reports = routers.flatMap(({ status }) => status?.statistics?.delivery ?? []);
  const edges = reports.flatMap((report) => report.edges);
  const loadsByUrl = new Map(edges.map(({ url, load }) => [url, load]));
  const absentUrls = new Set(reports.flatMap((report) => report.absent_edges));
  return { loadsByUrl, absentUrls: [...absentUrls].filter((url) => !loadsByUrl.has(url)) };
}
