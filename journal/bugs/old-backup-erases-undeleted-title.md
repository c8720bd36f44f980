# An old backup erased a title that was undeleted since

Found by an independent model-run test of the operator's tools. After a `--backup-only` restore, all 9 replicas were
deleted, and a newer backup then restored a title without packs.

Cause: a restore protected open leases and later serials, but not the backup's deleted titles.

Fix: a restore that adopts no archive's catalog puts `RetentionHold::AwaitsCollection` on them. They are neither deleted
from tabs nor purged before `catalog collect-unknown`.

Cost: those titles outlast their 30 days until the operator runs that command.

Tests: `restored_deletion_is_not_purged_before_the_unknown_packs_are_collected` covers the catalog. The restore's call
of `hold_deleted_titles` was checked on real processes only.
