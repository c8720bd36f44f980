# Backups and statements read a former primary

**Found by** an independent model-run test.

**Symptom.** The statement had 4.00 of 24.00.

**Cause.** That of [returned-primary-splits-storefront](returned-primary-splits-storefront.md).

**Fix.** The same.

**Cost.** None beyond that bug's.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
