# Rolled-back routers had a saved title's packs deleted

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After a rollback of all routers, a failed upload reused and released the serials of a title that only
the late archive knew. The tabs and the archive deleted that title's packs (5 of 5). rollback-deletes-archived-packs is
the same bug.

**Cause:** `next_serial` is rolled back with the catalog, and `Discard` names only a serial.

**Fix:** Each leader commits `BeginTerm` before any command or read barrier (`raft/term.rs`). Its random gap below 2^36
separates the serials of diverged logs, and the skipped ones are unknown, so nobody deletes them. The catalog's clock
stops while an archive is awaited or conflicts, so a lease whose commit was rolled back does not expire.

**Cost:** One round of requests and one commit per election, and longer serials in inventories. Two forks with n packs
each collide with a probability of about n / 2^35.

**Test:** `rollbacks::discarded_log_shares_no_serial_and_no_restore_adopts_it`.

**Also:** A pack ID in `Discard` was rejected: removals are stored as ranges, and a rolled-back lease expires with the
same ID. Expiries therefore wait
for the archive after `routers confirm` too.
