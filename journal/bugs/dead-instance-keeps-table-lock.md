# An instance that died during a large result kept its lock

**Found by** an independent model-run test.

**Symptom.** The next publication, and all requests behind it, hung for 954 s.

**Cause.** No timeout of the server applied while it was sending, and the exclusive lock had none.

**Fix.** Sessions set `tcp_user_timeout` and `lock_timeout`, and [the exclusive lock lets others pass](../postgres-deadlines.md).

**Cost.** A publication that cannot get the lock in 15 s gets 503.

**Test.** `transaction_that_waits_for_the_exclusive_lock_lets_others_pass`.
