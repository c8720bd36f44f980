// Requests to the page's own origin.

/** Returns the JSON body. Throws the body's `error` field, or the status, for a failed request. */
export async function fetchJson<T>(url: string, options?: RequestInit): Promise<T> {
  const response = await fetch(url, options);
  if (!response.ok) {
    const body = (await response.json().catch(() => ({}))) as { error?: string };
    throw new Error(body.error ?? `${url} answered with HTTP status ${response.status}`);
  }
  return (await response.json()) as T;
}

/** Returns the `router_urls` of the configuration file at `url`. */
export async function fetchRouterUrls(url: string): Promise<string[]> {
  const { router_urls: routerUrls } = await fetchJson<{ router_urls?: unknown }>(url);
  if (!Array.isArray(routerUrls) || routerUrls.length === 0) {
    throw new Error(`${url} must contain a non-empty array "router_urls"`);
  }
  return routerUrls.map(String);
}
