# A former primary was taken for a restored base backup

**Found by** an independent model-run test of a fix.

**Symptom.** While the current host rebooted, an instance started a term there, and then discarded the current host with its purchase.

**Cause.** Any server of the previous term that lacked a commit of the failover was accepted without an act of the operator.

**Fix.** That exception is removed, which reopens [base-backup-restore-stays-down](base-backup-restore-stays-down.md).

**Test.** `chooses_the_only_host_that_can_have_every_rental`, and its script.
