# A failover with a short lag lost purchases unnoticed

**Found by** an independent model-run test.

**Symptom.** After a lag of 0.05 s the buyer had no rental, and nothing named a lost interval.

**Cause.** Only a lost heartbeat showed a rollback.

**Fix.** The database stores its server's identifier and timeline, and any change of them is a restore.

**Cost.** A failover without any loss is one too: a reconciliation, and 503 for limited seats until that ends.

**Test.** `new_timeline_or_new_tables_are_a_restore_for_any_instance`.
