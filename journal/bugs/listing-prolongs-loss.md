# Objects that returned to a bucket stayed lost until the archive had downloaded them all

**Found by** an independent model-run test of recent changes, with a mock bucket.

**Symptom.** A bucket's packs were absent for 12 s. The last title returned 22 to 40 s after them, when the archive had read every byte (3 of 3).

**Cause.** A regression of [the listing](damaged-bucket-not-refilled.md), which reported all blocks of each missing record for a retry.

**Fix.** The retry reads only the last block, which also shows the record's length.

**Cost.** Returned packs still count again one after another, at one request each. A restart of the node lists them at once.

**Test.** `retry_of_a_missing_record_reads_only_its_last_block`, simulated.

An object that returns with damage before its last block counts until a read or the scrub finds it, like any other damage.
