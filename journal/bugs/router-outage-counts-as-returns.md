# After an outage of the routers, all tabs counted as returning

**Found by** an independent model-run test, on real processes.

**How it showed:** 10 of 10 tabs that had never closed counted as returned, which lowered the targets under `relies_on_returns`.

**Cause:** Any unknown tab with a proof of placement counted.

**Fix:** Only the first registration of a process counts.

**Cost:** A tab whose first registration is lost is not counted as returning.

**Test:** `tabs_that_reconnect_after_an_outage_of_the_routers_have_not_returned` (simulated).
