# A rehearsal on a promoted standby displaced the storefront

**Found by** an independent model-run test.

**Symptom.** The live instance moved there within 10 s, and lost its later purchases.

**Cause.** A periodic comparison of the hosts took the rehearsal's start for use.

**Fix.** A process with one host starts no [term](../one-acting-database.md#terms), and the storefront discards such a copy.

**Cost.** None beyond those of terms.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
