# `archives add` deleted the enrollment

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After `archives retire` and `archives add` of an offline node, `archives list` was empty. Uploads and
deletions went on without it, and a deleted title could not be undeleted (3 of 3).

**Cause:** `AllowArchive` removed the row and relied on the node's next poll.

**Fix:** From the first `BeginTerm` on, it clears `is_retired` and keeps `is_conflicting`. Older logs replay by the old
rule.

**Cost:** Readmitting an archive that conflicts stops service until it polls without a conflict.

**Test:** `rollbacks::readmitted_archive_is_awaited_while_it_is_offline`.
