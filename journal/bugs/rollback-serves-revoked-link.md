# Rolled-back routers served until the archive's first poll

**Found by** an independent model-run test of the operator's tools.

**How it showed:** 11 to 14 of 30 downloads of a revoked link succeeded at each of 16 starts.

**Cause:** A read barrier counted as proof of a current catalog, although most voters can be rolled back together.

**Fix:** A log is proven by its stamp, by `routers confirm` or by a read barrier since the start, and the stamp is
written only then. Unless half of the voters report a proven log, `BeginTerm` makes the catalog await every enrolled
archive. Routers repair meanwhile, but refuse viewers and owners. `/ready` and `BlindcastArchiveAwaited` say how to end
the wait.

**Cost:** After most voters reboot, an offline archive blocks viewers until the operator acts. That qualifies the
promise that routers recover by themselves. No design avoids it, because a rollback of most voters looks exactly like a
reboot.

**Test:** `rollbacks::rolled_back_routers_await_the_archive_and_a_restore_of_their_backup_adopts_its_log`.
