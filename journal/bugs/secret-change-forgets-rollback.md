# A new `cluster_secret` ended the wait after a rollback

**Found by** an independent model-run test of [an earlier fix](new-secret-hides-rollback.md), on real processes.

**Symptom.** Routers refused sessions because tabs showed a rollback. After a change of the secret they served the revoked link, without any confirmation.

**Cause.** The former key was kept only if the term that replaced it could follow a rollback. That rollback had preceded an earlier term.

**Fix.** The condition is gone. Almost every cluster has had a reboot, so remembering earlier terms would have had the same effect.

**Cost.** The thief of any replaced secret can stop delivery once, until `routers confirm`.

**Test.** `checkpoint_under_a_former_secret_counts_until_one_is_discarded`.
