# Two revisions of evicted films blocked each other

**Found by** an independent model-run test, on real processes.

**How it showed:** Beside two archives, two revisions of one byte each hung for 207 s and failed, although each film alone fitted the headroom.

**Cause:** An upload leases the saved packs that it reuses, which then need three replicas and never give way. Admission counted only new packs.

**Fix:** `BookSpace` admits and books those replicas through the existing command, less those that the headroom already excludes. An upload that needs no copy, or that has a lost pack to restore, is always admitted.

**Cost:** One more Raft command for such an upload. It is refused only after its new packs have been sent, and a booking never exceeds its member's free quota.

**Test:** `repeated_uploads_whose_evicted_packs_do_not_fit_together_do_not_block_each_other` and `repeated_upload_whose_packs_have_their_replicas_needs_no_headroom` (simulated).
