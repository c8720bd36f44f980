# A directory without its Raft log could be confirmed

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After a damaged `raft.redb` and `confirm-directory`, one router was ready but committed nothing, and
of three, two panicked.

**Cause:** The new log had no vote, so the router led in a term below its applied entries.

**Fix:** `confirm-directory` refuses a log without a vote, and names the backup and restore that keep the catalog.

**Cost:** Such a cluster needs a restore.

**Test:** `restore::directory_without_its_log_is_restored_and_never_confirmed`.
