# After the upgrade, an archive that a restore of 0.3.0 had given up stopped all routers

**Found by** an independent model-run test.

**Symptom.** The retired node's further commands became a conflict.

**Cause.** 0.3.0 recorded `--without-archive` as a plain retirement, and ignored a retired node's position in another
history. The migration kept only the first half of that.

**Fix.** `Summary::compare_archive` excludes a retired archive whose head has no time and is of another history. Unlike
a change of the migration, that also covers catalogs that 0.4.0 has migrated.

**Cost.** As under 0.3.0, a restore hides the commands of a node that was readmitted after the backup, if it has stored
nothing since the upgrade and stays stopped until the restore ends.

**Test.** `archive_that_a_restore_gave_up_conflicts_only_in_a_later_history`.
