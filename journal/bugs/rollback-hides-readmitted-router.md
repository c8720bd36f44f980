# Rolled-back routers served revoked links while the only newer router was stopped

**Found by** a model-run test with random removals, readmissions and rollbacks on real processes.

**Symptom.** After a rollback to a time at which router 1 was removed, router 0 did not await it, and served a link that
had been revoked since its readmission. An archive that the old catalog did not enroll was missed in the same way.

**Cause.** Only routers and archives could show a rollback, and the rolled-back catalog chose which of them to await.

**Fix.** [Tabs present the latest withdrawal](../tabs-as-witnesses.md) that they have seen.

**Cost.** After such a rollback the routers wait, until that node connects or the operator runs `routers confirm`.

**Limit.** It needs one tab that has run since before the rollback.

**Tests.** `forced_retirement_of_a_stopped_and_retired_archive_gives_up_its_log`, and router-core's `checkpoints` tests.
