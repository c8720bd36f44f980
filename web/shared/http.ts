// Requests to the page's own origin.

import { translate } from "./translate";

/** A stalled request becomes an error, because the player's later requests wait for it. */
const REQUEST_TIMEOUT_MS = 30_000;

export class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

let viewerToken: string | undefined;

/** Makes later requests name the viewer by `token` instead of by the cookie. */
export function setViewerToken(token: string): void {
  viewerToken = token;
}

/** Returns the JSON body. Throws the body's `error` field, or the status, for a failed request. */
export async function fetchJson<T>(url: string, options?: RequestInit): Promise<T> {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const headers = new Headers(options?.headers);
  if (viewerToken !== undefined) {
    headers.set("X-Blindcast-Viewer", viewerToken);
  }
  const response = await fetch(url, { signal, ...options, headers }).catch((cause: unknown) => {
    throw new Error(translate("The server did not answer the request for {url}.", { url }), {
      cause,
    });
  });
  if (!response.ok) {
    const body = (await response.json().catch(() => ({}))) as { error?: string };
    const { status } = response;
    throw new HttpError(status, body.error ?? `${url} answered with HTTP status ${status}`);
  }
  return (await response.json().catch((cause: unknown) => {
    throw new Error(`The response for ${url} is incomplete or is not JSON.`, { cause });
  })) as T;
}

export function postJson<T>(url: string, body: object, options?: RequestInit): Promise<T> {
  const headers = { "Content-Type": "application/json" };
  return fetchJson(url, { ...options, method: "POST", headers, body: JSON.stringify(body) });
}

export interface Routers {
  urls: string[];
  /** The URLs of the live routers by site, if the server knows them. */
  sites: string[][];
}

/** Returns the `router_urls` and `router_sites` of the configuration file at `url`. */
export async function fetchRouters(url: string): Promise<Routers> {
  const { router_urls: urls, router_sites: sites } = await fetchJson<Record<string, unknown>>(url);
  if (!Array.isArray(urls) || urls.length === 0) {
    throw new Error(`${url} must contain a non-empty array "router_urls"`);
  }
  return {
    urls: urls.map(String),
    sites: Array.isArray(sites) ? sites.filter(Array.isArray).map((site) => site.map(String)) : [],
  };
}
