# In a conflict, safe titles were reported as archive-offline

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a rollback of all routers, `catalog titles` and the metrics said `archive_offline` while the archive
and all tabs ran (3 of 3).

**Cause.** The routers refused all nodes, and still took their empty directory for complete.

**Fix.** The view is incomplete during a conflict, and for the grace period after it.

**Cost.** The conflict no longer raises the false alert `BlindcastTitlesNeedOfflineArchive`. By the rules, the first alert
is then `BlindcastRouterNotReady`.

**Test.** `retirement::routers_that_refuse_all_nodes_conclude_nothing_about_their_copies`.
