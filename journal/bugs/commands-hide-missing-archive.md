# Five commands did not say that no archive had stored them

**Found by** an independent model-run test of the operator's tools.

**How it showed:** With the only archive offline, `join`, `grant` (grant-ignores-archive), `routers add`, `routers
remove` and `catalog collect-unknown` reported plain success. A restore then lost the member and the screener (3 of 3).

**Cause:** The operator's three commands dropped their receipt, and routers wait for an archive only after an owner's
withdrawal.

**Fix:** The three print their receipt. `join` and `grant` end with one `ConfirmCatalog`, and report
`is_archive_pending` if it has no answer in 6 s.

**Cost:** One more session per `join` and `grant`, and 6 s while the archive is offline. Studio does not report it.

**Test:** `rollbacks::commands_name_a_missing_archive_and_the_routers_that_they_skip`.
