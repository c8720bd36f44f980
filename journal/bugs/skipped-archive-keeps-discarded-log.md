# A repeated restore with `--without-archive` kept that archive's discarded log

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore had adopted a retired archive's log, and waited. After a repeat with `--without-archive` and no backup
file, it ended on that log, so a discarded deletion took effect (2 of 2), or it kept waiting with the same advice.

**Cause.** A repeat without a file applies the choices to the adopted catalog, and a skipped node's polls no longer say that
it is retired.

**Fix.** The catalog's origin records whether its archive was retired. If that archive is skipped, the restore returns to its
copy of the backup, or else takes an enrolled archive's catalog in place of the adopted one. The log of an enrolled node that
is lost after supplying it is kept.

**Cost.** If the restore learns of the retirement only after it has adopted the log, discarding it needs an empty data
directory, as `/ready` says.

**Test.** `retirement::repeated_restore_discards_the_adopted_log_of_a_retired_archive` and
`repeated_restore_returns_to_its_backup_to_discard_the_log_of_a_retired_archive`.
