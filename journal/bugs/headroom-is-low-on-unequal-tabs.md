# The headroom was 0 beside two large tabs and one archive

**Found by** an earlier model-run test, and kept as a known issue.

**How it showed:** An upload that evictions on the small third tab would have fitted was refused.

**Cause:** Every last replica counted against the small tab's quota, wherever it was.

**Fix:** Gateways measure each tab's evictable replicas; see [one model of space](../space-model.md).

**Cost:** None beyond that measurement.

**Test:** `upload_that_fits_beside_two_large_tabs_is_saved` (simulated).
