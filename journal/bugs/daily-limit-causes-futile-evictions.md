# A tab near its daily limit deleted replicas for copies that it could not take

**Found by** an independent model-run test, on real processes.

**How it showed:** It deleted 11 of 22 unarchived replicas and received none.

**Cause:** Its daily limit lowered its free space, so every eviction seemed necessary.

**Fix:** A tab reports how far evictions can raise its free space. Coordinators skip it, and its gateway counts unused evictions against that bound.

**Cost:** None beyond [headroom-ignores-daily-limits](headroom-ignores-daily-limits.md).

**Test:** `tab_near_its_daily_limit_keeps_its_replicas`, and the sweep profile `daily-limits` (simulated).
