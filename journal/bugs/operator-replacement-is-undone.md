# A second restore undid `--replace-operator`

**Found by** an independent model-run test.

**Symptom.** If all routers were lost within seconds of the restore, the archives still had the former operator.

**Cause.** The restored router was ready before any archive had its catalog. This was first listed as a limit, because a
command that no copy has cannot be restored, but a wait of 3 s had already avoided it.

**Fix.** It is not ready, and so `routers wait` does not end, until an enrolled archive has stored that catalog. This
covers `--without-archive` too. A file keeps that state, because a restart first ended the wait.

**Cost.** The end of a restore is reported later, by the time of one snapshot. The router serves meanwhile.

**Test.** `restored_router_is_ready_only_once_an_archive_has_its_new_operator`.
