# One read-only tab stopped all evictions

**Found by** an independent model-run test, on real processes.

**How it showed:** With a headroom of 871 MiB, an upload of 120 MiB failed after 240 s.

**Cause:** The cheapest candidates were on that tab, and each request was spent on one of them.

**Fix:** Such a tab reports that evictions free nothing on it. A tab that leaves any request for a nonce unanswered is skipped for 10 s.

**Cost:** None.

**Test:** `read_only_tab_does_not_block_the_evictions_of_others`, and the sweep profile `read-only-store` (simulated).
