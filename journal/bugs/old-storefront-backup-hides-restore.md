# The restore of a backup from before the upgrade named no lost interval

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A paid rental was gone after the restore, `lost_intervals` was empty, and the log had no warning.

**Cause.** Only schema 4 has the column that marks a backup, so the migration took the backup for the live database.

**Fix.** Every release keeps its live database in WAL mode, and `storefront-backup` writes a file that is not, so the
migration recognizes a backup by that. This release stores the time of such a backup in a table of its own. Any other copy
that is older than the `heartbeat` file beside it also counts as restored.

**Cost.** A backup that 0.2.0 has made records no time. Its lost interval starts at its latest order, rental or
publication, and no downtime is compensated unless a `heartbeat` file survives.

**Test.** `backup_of_an_earlier_release_names_its_lost_interval_and_its_live_database_does_not`.
