# A new instance hid the commits that a failover had lost

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** Only an instance with heartbeat files noticed the loss.

**Cause.** The files were the only evidence.

**Fix.** See `short-failover-lag-is-undetected.md`, whose check needs no file.

**Cost.** None.

**Test.** `new_timeline_or_new_tables_are_a_restore_for_any_instance`.
