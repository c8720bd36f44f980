# A dead standby starved the reads of two instances

**Found by** an independent model-run test.

**Symptom.** Links were refused after 22 s, and in some runs all checkouts hung.

**Cause.** Reads that conflicted with a held commit asked for the exclusive lock. Held commits could also take all connections.

**Fix.** [Such reads take a plain snapshot](../postgres-deadlines.md#reads-beside-a-held-commit), nothing asks for that lock meanwhile, and two connections are kept for reads.

**Cost.** Writes have 9 connections instead of 11, and an exclusive transaction one more round trip. Not measured.

**Test.** `writes_fail_with_the_cause_while_no_synchronous_standby_answers`.
