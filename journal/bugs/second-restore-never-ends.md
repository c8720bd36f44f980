# A restore from the last backup never ended after an earlier restore

**Found by** an independent model-run test of the operator's tools.

**How it showed:** The router waited for a running archive, and `/ready` advised dropping it (4 of 4).

**Cause:** The backup was ahead by clock steps that the archive had deferred, so each seemed to lack entries of the
other. The error did not reach `/ready`.

**Fix:** Positions ignore clock steps; see restore-ignores-forked-log.md. `/ready` shows why an archive's files were
refused.

**Cost:** None.

**Test:** `rollbacks::backup_that_is_ahead_only_by_clock_steps_yields_to_a_restored_archive`.
