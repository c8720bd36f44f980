# When the only synchronous standby died, purchases hung

**Found by** an independent model-run test.

**Symptom.** No checkout was answered within 20 s, and one instance had 27 backends.

**Cause.** A commit was abandoned after 60 s, while its backend kept waiting.

**Fix.** A [probe](../postgres-deadlines.md) recognizes the wait. That commit keeps its connection, and other writes get 503 with the cause. The manual advises two standbys.

**Cost.** A purchase that was refused in this way can still commit when the standby returns, as after a lost connection.

**Test.** `writes_fail_with_the_cause_while_no_synchronous_standby_answers`.
