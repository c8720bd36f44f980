# A publication that waited for a dead standby blocked all links

**Found by** an independent model-run test.

**Symptom.** 0 of 10 links were issued on two instances.

**Cause.** Its commit kept the exclusive lock, for which every read waited.

**Fix.** Reads [take no lock](../postgres-deadlines.md#reads-beside-a-held-commit) while a commit is held, and writes fail with the cause.

**Cost.** Each transaction sets its lock timeout twice, in the same round trip.

**Test.** `writes_fail_with_the_cause_while_no_synchronous_standby_answers`.
