// Reloads the page when the routers require a later wire version.

import { fetchRouters } from "./http";

/** Limits a page whose own server is down, or still has the earlier version. */
const MIN_RELOAD_INTERVAL_MS = 60_000;

export interface UpgradeOptions {
  configUrl: string;
  maxJitterMs?: number;
  /** Returns the `history.state` of the reloaded page. */
  getState?: () => unknown;
}

let isScheduled = false;

export function scheduleUpgrade({ configUrl, maxJitterMs = 0, getState }: UpgradeOptions): void {
  if (isScheduled) {
    return;
  }
  isScheduled = true;
  const [navigation] = performance.getEntriesByType("navigation");
  const wasReloaded =
    navigation instanceof PerformanceNavigationTiming && navigation.type === "reload";
  // While the server is down, a reload would end on the browser's error page.
  const reloadPage = () => {
    fetchRouters(configUrl).then(
      () => {
        history.replaceState(getState?.() ?? null, "");
        location.reload();
      },
      () => setTimeout(reloadPage, MIN_RELOAD_INTERVAL_MS),
    );
  };
  const delayMs = wasReloaded ? Math.max(MIN_RELOAD_INTERVAL_MS - performance.now(), 0) : 0;
  setTimeout(reloadPage, delayMs + Math.random() * maxJitterMs);
}
