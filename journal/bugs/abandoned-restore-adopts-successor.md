# An abandoned restore adopted the catalog of the cluster that was restored after it

**Found by** an independent model-run test of [an earlier fix](abandoned-restore-stops-cluster.md).

**Symptom.** If its probes reached no router of that cluster, it ended on the archive's catalog. That cluster's routers
exited, and a link that they had revoked played.

**Cause.** Only the probes compared a history with the start of the restore. An adoption dated the result after any history.

**Fix.** Probes and adoptions share one check. After meeting a history that is dated later than its start, the restore
adopts nothing, announces nothing and does not end, also after a restart. `/ready` names both remedies.

**Cost.** A restore under a clock that is behind the cluster's history [can need a repeat](restore-yields-to-former-router.md).

**Limit.** A restore that meets neither a router nor an archive of the later cluster ends. It exits when it meets one of
those routers.

**Test.** `history_that_is_dated_after_the_restore_is_adopted_only_by_a_repeat`.
