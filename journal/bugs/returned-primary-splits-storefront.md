# A former PostgreSQL primary split the storefront

**Found by** an independent model-run test.

**Symptom.** After its reboot, a restarted instance used it: 6 of 30 vouchers worked twice.

**Cause.** A process took the first host that accepted writes.

**Fix.** It takes the one with the latest [term](../one-acting-database.md#terms), and records that in its data directory.

**Cost.** With several hosts, a start waits up to 3 s for each silent one.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
