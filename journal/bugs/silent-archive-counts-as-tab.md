# A silent archive was counted as a tab

**Found by** an independent model-run test, from reading.

**How it showed:** `tabs.unresponsive_count` included a silent archive, and `probation_count` one on probation.

**Cause:** `count_tabs` tested for an archive after those conditions.

**Fix:** It tests for that first.

**Cost:** None.

**Test:** `silent_archive_is_not_counted_as_a_tab` (simulated).
