# The headroom is low on unequal tabs

This is the cost of [headroom-exceeds-small-tabs](headroom-exceeds-small-tabs.md). In simulation, after a tab of 30 packs
replaced one of three large ones (200 packs, one archive), the headroom was 0 instead of 28, and an upload of 10 packs that
was saved before is refused.

**Cause:** Every last replica counted against the small tab, wherever it was.

**Fix:** Gateways measure each tab's evictable replicas; see [one model of space](../space-model.md).

**Test:** `upload_that_fits_beside_two_large_tabs_is_saved` (simulated), formerly an expected failure.
