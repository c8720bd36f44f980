# A rehearsal on a promoted standby displaced the storefront

**Found by** an independent model-run test.

**Symptom.** The live instance moved there within 10 s, and lost its later purchases.

**Cause.** A periodic comparison of the hosts took the rehearsal's start for use.

**Fix.** That comparison is removed, and at a start a read-only copy ranks lowest.

**Cost.** [new-instance-keeps-former-primary](new-instance-keeps-former-primary.md) is open again.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
