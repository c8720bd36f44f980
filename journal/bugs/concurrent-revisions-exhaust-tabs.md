# Two revisions of evicted films blocked each other

**Found by** an independent model-run test, on real processes.

**How it showed:** Beside two archives, two revisions of one byte each hung for 207 s and failed, although each film alone fitted the headroom.

**Cause:** An upload leases the saved packs that it reuses, which then need three replicas and gave way to nothing. Admission counts only new packs.

**Failed attempt:** A request admitted and booked those replicas (21f07409). It was undone, because it charged replicas that already existed against a headroom that does not credit
them on unequal tabs, and kept a film booked beside the lease of a killed run. Both came from predicting the space.

**Fix:** The deadlock is ended where it occurs. If an upload's copy finds nothing else to evict, it may evict the archived replicas of another upload that lacks more bytes. An upload that lacks
none is never touched, and one that can never fit ranks last. The other upload continues once the first has ended.

**Cost:** The later upload waits, copies some packs twice, and fails if the first needs over 180 s.

**Test:** `repeated_uploads_whose_evicted_packs_do_not_fit_together_do_not_block_each_other` (simulated).
