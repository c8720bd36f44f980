# A standby that was promoted beside the primary displaced it

**Found by** an independent model-run test.

**Symptom.** Backups and the next start used it, and lacked every later purchase.

**Cause.** The first fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md) took the highest timeline, and let commands record it.

**Fix.** A promotion alone starts no [term](../one-acting-database.md#terms), and commands record nothing.

**Cost.** None beyond that bug's.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
