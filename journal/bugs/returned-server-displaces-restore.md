# A returning server displaced a restored database

**Found by** an independent model-run test.

**Symptom.** The purchases since the restore were gone.

**Cause.** The periodic comparison ranked its higher timeline first.

**Fix.** It is removed, and at a start only the latest use counts.

**Cost.** [new-instance-keeps-former-primary](new-instance-keeps-former-primary.md) is open again.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
