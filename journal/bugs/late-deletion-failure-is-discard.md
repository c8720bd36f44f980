# A deletion that failed after 10 minutes was repeated without evidence

**Found by** an independent model-run audit, from reading.

**How it showed:** An eviction whose order the tab had forgotten was taken for a discard.

**Cause:** The tab remembered evictions, and repeated every other failed deletion.

**Fix:** It repeats only the discards that it remembers. Any other replica returns to the inventory, and counts once it has been read whole.

**Cost:** None.

**Test:** `eviction_whose_failure_is_reported_late_is_not_repeated`.
