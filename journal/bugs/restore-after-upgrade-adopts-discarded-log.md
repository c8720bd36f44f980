# A restore adopted a log that was discarded under 0.2.0

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Under 0.2.0, an archive that was ahead of rolled-back routers was retired, and a link was revoked. A restore
just after the upgrade replaced its backup with that archive's log, and the link played (2 of 2).

**Cause.** A log of 0.2.0 is compared by its index alone, and the discarded one was longer.

**Fix.** If the current catalog retires the archive, such a log does not replace it. The restore waits, and `/ready` names
both choices. Ignoring the log was rejected, because a node that 0.2.0 readmitted after the backup looks the same.

**Cost.** Such a restore needs a second command.

**Test.** `index_alone_does_not_replace_a_backup_that_retires_the_archive`.
