# skipped-archive-stops-cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `--without-archive` did not retire an archive that the backup did not list.

It was fixed together with [repeated-restore-revives-operator-key](repeated-restore-revives-operator-key.md), whose entry has the cause, the fix and the tests.
