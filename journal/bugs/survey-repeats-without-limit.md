# Keys that stayed unreadable were surveyed and rewritten without end

**Found by** an independent model-run test, on real processes.

**How it showed:** With 32 of 63 keys answering 403, an idle minute had 592 PUTs and 550 MB of egress, and the packs counted as archived in between.

**Cause:** A successful write ended a pack's fault. The next read failed, which started another survey and another copy.

**Fix:** An archive reads the failed blocks again before a rewrite counts. If that fails, the fault stays, so no survey starts, and the coordinator waits 2 minutes and then twice as long each time, up to 17 hours.

**Cost:** One read for each rewritten pack.

**Test:** `packs_that_stay_unreadable_after_a_rewrite_are_neither_counted_nor_copied_without_end` (simulated).
