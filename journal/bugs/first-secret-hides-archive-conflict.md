# A return to the first cluster secret hid an archive's conflict

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** A cluster changed its secret, enrolled an archive and revoked a link. It was then restored with `--backup-only`
from an earlier backup and its first `router.toml`. When the archive returned, the router stayed ready although it lacked the
revocation.

**Cause.** Routers required a position's MAC while their secret was that of the bootstrap. A restore or rollback can undo a
change of the secret, so that showed nothing about the lost commands.

**Fix.** A restore, or a term that may follow a rollback, removes the record of the bootstrap's secret. A snapshot that
includes memory and is resumed without the reboot that the manual requires is not recognized.

**Cost.** [archive-token-stops-delivery](archive-token-stops-delivery.md) now applies to every cluster after its first
restore or reboot of most voters.

**Test.** `archived_catalog::conflict_is_reported_after_a_restore_with_the_first_cluster_secret` and
`position_from_another_secret_conflicts_after_a_possible_rollback`.
