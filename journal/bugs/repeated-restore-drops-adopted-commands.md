# A repeated restore replaced an adopted catalog with the backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An archive supplied its catalog to a pending restore and was lost. The documented repeat with the backup and
`--without-archive` lost a saved title and a revocation (3 of 3).

**Cause.** A repeat that named a backup always installed it.

**Fix.** It keeps a catalog from an archive that includes the backup, unless the operator has discarded that of a retired
archive.

**Cost.** To return to the backup instead, restore on an empty data directory.

**Test.** `repeated_restore_of_a_backup_keeps_the_commands_that_a_lost_archive_has_supplied`.
