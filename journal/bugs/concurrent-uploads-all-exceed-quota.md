# Two concurrent uploads that each fit the quota both fail

**Found by** an independent model-run test of quotas.

**Symptom.** A member with an unused quota of 26 MiB uploaded two files of 12 MiB at once. In 4 of 68 rounds, both failed with
"quota exceeded".

**Cause.** Both uploads reserved their data packs. A refused upload freed its quota only with a later `Release`, and the other was
refused in between.

**Fix.** The log entry that refuses a reservation for the quota, or for the limit on deleted titles, also ends its lease
(`Outcome::LeaseEnded`). The uploader released it after every refusal anyway. The last remaining upload therefore has the whole quota.

**Rejected.** Refusing the second booking was not built. Bookings are per title, so two revisions of one title would still both fail, and
an interrupted upload would block the member's next one for a minute.

**Cost.** None. As before, the refused upload may have sent packs, and need not be the later one.

**Test** (simulated). `concurrent_uploads::saves_one_of_the_concurrent_uploads_that_each_fit_the_quota`, which saves none without the fix.
