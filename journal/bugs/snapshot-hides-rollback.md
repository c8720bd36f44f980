# A router without the archive's last entry accepted any archive

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After a rollback, a router that had installed a snapshot or purged its log
(rollback-missed-after-log-purge) reported no conflict, and the archive replaced its files (3 of 3).

**Cause:** The only evidence was the hash of one log entry, and its absence counted as a match.

**Fix:** The table of terms is never purged; see restore-ignores-forked-log.md. A segment extends the archive's log
only if that ends in the current term or in an entry with the same hash; otherwise it gets a snapshot.

**Cost:** One row per term that had a command.

**Test:** `rollbacks::router_that_lacks_the_archived_log_entry_reports_the_rollback`.
