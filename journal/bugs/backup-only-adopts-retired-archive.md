# A `--backup-only` restore ended on the log of a retired archive

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The operator had discarded a deletion by retiring the archive. A later restore adopted that log, and enrolled
the node again (3 of 3).

**Cause.** `--backup-only` lifted the check for a retired node, although the catalog was no longer the backup's.

**Fix.** A restore whose catalog is from a retired node waits, unless an enrolled archive has confirmed it, and names both
choices. Ignoring that node was rejected: after an ordinary retirement, its commands are confirmed ones that the backup
lacks.

**Cost.** Such a restore needs a second command.

**Test.** `retirement::restore_of_only_a_backup_does_not_end_on_the_log_of_a_retired_archive`.
