# A spent refill limit kept parity from restoring a pack

**Found by** an independent model-run test, on real processes.

**How it showed:** With `--daily-refill-gb` spent, one flipped bit made a film unreadable until the next day, while it counted as `archive-only`.

**Cause:** Parity is tried after a copy from the damaged replica has failed, and that copy never started. The archive would also have refused the decoders' reads.

**Fix:** A lost pack's first copy may use such an archive, decoders read urgently while one exists, and it serves urgent reads beyond its limit. Coordinators still start no other copy from it.

**Cost:** Each lost pack can exceed the limit by one read of its stripe.

**Test:** `damaged_pack_of_an_archive_is_restored_although_its_daily_refill_limit_is_spent` (simulated).
