# A rollback hides a readmitted router (a limit)

**Found by** a model-run test with random removals, readmissions and rollbacks on real processes.

**Symptom.** The voters were rolled back to a time between `routers remove 1` and `routers add 1`. They served a link
whose revocation only the stopped router 1 still had.

**Cause.** A reboot awaits no removed router, and the rollback has undone the readmission. The same holds for an archive
that was enrolled or readmitted after the snapshot.

**Why it stays.** The rolled-back disks equal those of a cluster that has removed the router for good, so a wait would
follow every reboot of that cluster. The router's first contact [records a conflict](../catalog-recovery.md).

**Test.** `tests/known-bugs/history/rollback-hides-readmitted-router.py`.
