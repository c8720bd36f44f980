# A silent bucket consumed rentals

**Found by** an independent model-run test of the connectors.

**Symptom.** A title was only in a bucket that answered nothing for 90 s. It stayed on sale, and no rental was extended. With empty tabs
online, `status` later called it `lost`.

**Cause.** A bucket is checked only after a failed read. The caller dropped a read at its timeout, so the store never saw a failure.

**Fix.** The store applies the timeout itself. A read of over 2 s starts a check, and a bucket that does not return its identity file
within 10 s is unavailable. The rental was then extended by 85 s.

**Cost.** Up to one small request per second while reads are slow. The time until the check fails is not compensated: about 13 s after
the first read for a bucket, and 30 s for a directory.

**Test.** `title_in_a_silent_bucket_waits_for_its_archive`, which fails without the fix.
