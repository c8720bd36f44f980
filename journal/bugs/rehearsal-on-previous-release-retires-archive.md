# A rehearsal beside a 0.2.0 cluster listed its archive as retired

**Found by** an independent model-run test of recent fixes, on real processes.

**Symptom.** Before the upgrade, the new program rehearsed a restore with `--without-archive KEY`. A later real restore
waited "because archive node KEY was retired", 2 of 2.

**Cause.** `is_rehearsal` takes every error for a real restore, and compared the secrets through an endpoint that 0.2.0
lacks.

**Fix.** It sends its secret's archive token without a poll. Both releases answer 401 for another secret and 400 for their
own. The endpoint for the secret's digest is removed.
With only that change the script still failed, because the status of 0.2.0 lacks fields. The comparison now decodes none.

**Cost.** The running cluster sees the rehearsal's archive token.

**Test.** `cluster_secret_is_compared_with_routers_of_this_and_the_previous_release`, with a mock of 0.2.0.
`tests/known-bugs/history/check_rehearsal.py` runs the whole case against the real 0.2.0, outside CI. It fails with the original
symptom if the cluster is stopped during the rehearsal, which makes that a real restore.
