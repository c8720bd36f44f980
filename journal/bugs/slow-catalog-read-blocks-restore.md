# slow-catalog-read-blocks-restore

**Found by** an independent model-run test of upgrades and buckets.

**Symptom.** A restore from a bucket never ended if its catalog took over 3 minutes to read.

It was fixed together with [slow-bucket-stores-nothing](slow-bucket-stores-nothing.md), whose entry has the cause, the fix and the tests.
