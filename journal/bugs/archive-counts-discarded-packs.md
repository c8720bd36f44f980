# Discarded packs counted as the copies of a new title

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After a rollback and `archives retire`, or two restores of one backup (two-restores-reuse-serials),
new packs got serials that holders already had. Uploads hung (discard-reuses-serials), or 39 of 39 packs counted as
archived while 3 were missing (3 of 3).

**Cause:** Ending a conflict skipped no serials, and a restore's jump depended only on the backup for 4,096 s after an
earlier restore.

**Fix:** The random gap of every term; see late-archive-erases-packs.md. A discarded log's serials can lie above
`next_serial`, so `collect-unknown` also skips and collects the next 2^42. It is refused while an archive is awaited.

**Cost:** None beyond the term's. Serials that were duplicated before this release stay so.

**Test:** `rollbacks::discarded_log_shares_no_serial_and_no_restore_adopts_it` and
`two_restores_of_one_backup_assign_different_serials`.
