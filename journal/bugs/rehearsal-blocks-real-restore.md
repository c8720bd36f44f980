# A rehearsed restore blocked the real one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a rehearsal with `--without-archive KEY`, the real restore called that running archive retired, and
waited until the key was removed from `retired-archives-v1.json`.

**Cause.** `catalog restore` recorded the key beside `operator.toml` for every later restore, whichever cluster it had
created.

**Attempt, undone.** 720402f bound each such entry to the restore's `cluster_secret`. That caused [a worse
bug](new-secret-forgets-retired-archive.md).

**Fix.** The list describes the cluster to which `operator.toml` leads. If that cluster has a leader, another secret and no
router with the restored one's URL, the restore does not replace it, and the key goes to a second list. A rehearsed cluster can
still take over, so every later operator command moves the keys that its cluster has retired to the first list. Comparing the
time of the restore with that of the archive's last poll was rejected, because an archive follows old routers until they exit.

**Cost.** After such a rehearsal, each operator command also lists the archives, which takes up to 5 s without a leader.

**Limit.** A rehearsal that cannot reach the running cluster, or whose cluster still runs 0.2.0, counts as a real restore.
The later restore then waits and names the remedy. The opposite choice would revive revoked links.

**Tests.** `retirement::archive_that_a_rehearsal_skipped_supplies_the_real_restore`, and
`retirement::archive_that_a_rehearsal_skipped_is_retired_once_that_cluster_replaces_the_running_one`.
