// Reloads the page when the routers require a later wire version.

import { fetchRouterUrls } from "../shared/http";

/** Spreads the reloads of all volunteers, which share the routers' uplinks. */
const MAX_JITTER_MS = 10_000;

/** Limits a page whose own server still has the earlier version. */
const MIN_RELOAD_INTERVAL_MS = 60_000;

let isScheduled = false;

export function scheduleUpgrade(): void {
  const [navigation] = performance.getEntriesByType("navigation");
  const wasReloaded =
    navigation instanceof PerformanceNavigationTiming && navigation.type === "reload";
  if (isScheduled || (wasReloaded && performance.now() < MIN_RELOAD_INTERVAL_MS)) {
    return;
  }
  isScheduled = true;
  setTimeout(() => {
    // While the server is down, a reload would end on the browser's error page.
    fetchRouterUrls("config.json").then(
      () => location.reload(),
      () => (isScheduled = false),
    );
  }, Math.random() * MAX_JITTER_MS);
}
