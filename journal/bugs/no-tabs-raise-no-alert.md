# The capacity alert resolved when the last tab left

**Found by** an independent model-run test, on real processes.

**How it showed:** With no tab online, no alert was pending or firing.

**Cause:** The rule divided 0 by 0.

**Fix:** It compares the headroom with 2% of the quota without a division.

**Cost:** None.

**Test:** `the capacity is low when no tab is online`, in `packaging/alerts.test.yml`.
