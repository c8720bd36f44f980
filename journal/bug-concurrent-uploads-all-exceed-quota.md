# Two concurrent uploads that each fit the quota both fail (open)

**Found by** an independent model-run test of quotas.

**Symptom.** A member with an unused quota of 26 MiB uploaded two files of 12 MiB at once. In 4 of 68 rounds, both failed with
"quota exceeded".

**Cause.** By reading: `leases.rs` limits the second booking to the free quota instead of refusing it. Both uploads reserve their
data packs, and both are refused their parity before either has released its lease.

**Not attempted.** The second booking could be refused while the member's other bookings leave too little quota.

**Test.** `tests/known-bugs/history/concurrent-uploads-all-exceed-quota.py`, which depends on a race.
