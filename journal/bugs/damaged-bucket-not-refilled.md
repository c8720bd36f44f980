# A bucket that lost objects was not refilled

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** A running archive's bucket lost 180 of 303 packs, which tabs still held. After 210 s at most 6 were restored, and an upload
failed with "no enrolled archive is online" (2 of 2).

**Cause.** The node found missing objects only by sampling. Challenges of the others kept it on probation, in which it gets no copies.

**Fix.** After a new fault of a pack, the node lists the bucket and reports every record that is missing or has a wrong length.
Challenges then cover only intact packs, so the probation ends.

**Cost.** One LIST request per 1,000 objects after a fault, and then a pause of 20 times the listing's duration, or 10 s. Objects whose
bytes are corrupt at the right length are still found one at a time, so many of them still prolong a probation.

**Test.** `archive.rs`: `running_archive_refills_a_bucket_that_lost_its_records`.
