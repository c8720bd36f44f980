# An archive whose every sample was damaged still counted as complete

**Found by** an independent model-run test, on real processes.

**How it showed:** With about 100 of 104 objects zeroed, the title was `safe` with two replicas, and was lost with two tabs.

**Cause:** A failed sample affected only its own pack, and the next followed 8.6 s later.

**Fix:** A fault starts a survey of random packs. While many fail, the archive counts only for packs that have no other copy; see [the rules for archives](../single-store.md).

**Cost:** At least 64 further samples after a fault, beyond `--scrub-requests-per-day`, and one of every pack if many fail.

**Test:** `archive_whose_samples_fail_backs_no_pack_until_it_has_been_checked`, and the sweep profile `damaged-archive` (simulated).
