# A bucket's outage was reported as a lost title

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** A bucket answered 503 for a minute while viewers sought. `status` said `lost` for 1 to 2 s at the outage's start or
after its end (3 of 6 runs).

**Cause.** A failed read excluded its pack at once, but the archive went offline only with the next check of the store, and returned
before the packs' retries.

**Fix.** A failed read of a bucket checks the identity file itself. If that fails, the archive goes offline and no pack is excluded.
Otherwise the read and the check are repeated once, because the outage may have ended between them.

**Cost.** An unreadable record takes twice the requests, and one that hangs in a working bucket is excluded after 60 s instead of 30.
A bucket that serves `identity` but persistently fails reads of a pack still makes that pack `lost` until a retry succeeds.

**Test.** `pack_store.rs`: `read_blames_a_record_only_while_its_bucket_works`.
