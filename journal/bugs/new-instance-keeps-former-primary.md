# A new instance stayed with a former primary

**Found by** an independent model-run test.

**Symptom.** The promoted server had started 5 s later.

**Cause.** Hosts were compared only after a failure.

**Fix.** They are compared every 10 s. Until then the instance can use the wrong one.

**Cost.** None beyond that bug's.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
