# A returning server displaced a restored database

**Found by** an independent model-run test.

**Symptom.** The purchases since the restore were gone.

**Cause.** The periodic comparison ranked its higher timeline first.

**Fix.** A restore starts a later [term](../one-acting-database.md#terms).

**Cost.** None beyond those of terms.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
