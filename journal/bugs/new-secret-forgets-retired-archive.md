# A new cluster secret made a restore forget a retired archive

**Found by** an independent model-run test of [an attempted fix](rehearsal-blocks-real-restore.md), which caused it.

**Symptom.** A restore retired an archive with `--without-archive`, and `cluster_secret` was replaced later. The next
restore ended on that archive's catalog: a revoked link played, and a saved title was missing.

**Cause.** The attempt ignored the retirements that were recorded under another secret.

**Fix.** It is undone, so every retirement applies to every restore.

**Cost.** The rehearsal's bug needed another fix.

**Test.** `retirement::archive_that_a_restore_skipped_stays_retired_under_a_new_cluster_secret`.
