# An archive never recovered from an erased bucket

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** `/health` stayed 503, and after a restart the node exited with "packs but no cluster file" (2 of 2).

**Cause:** Only a directory was reopened after its `identity` had gone, and writes to a bucket are not checked.

**Fix:** A bucket is reopened too, also when only the catalog's follower has failed, and `cluster` is written again
first.

**Cost:** One GET per second while the follower fails. A node that is killed between such a write and the check still
needs the `cluster` file.

**Test:** `location::tests::erased_bucket_opens_again_with_the_packs_that_were_written_since`.

**Also:** Reopening at the first 404 failed `catalog_survives_in_s3_bucket`, whose bucket answers 404 for a while: the
node replaced an intact identity. A prefix that lists nothing at all therefore counts as erased only after 10 minutes.
