# A router with an unfinished restore stopped the cluster that was restored elsewhere

**Found by** an independent model-run test.

**Symptom.** It booted, adopted an archive's catalog, and every running router exited.

**Cause.** Each adoption dated the history anew, and after the history that it continued. The pending restore announced
that history and ignored the answers.

**Fix.** The history is dated by `catalog restore`. A pending restore first probes without naming a history, and exits
for good if a router's is later than that command. It announces its own only to the routers that have just answered.

**Cost.** Two probes per round instead of one, until the restore ends.

**Limit.** If no router of the later cluster answers until the abandoned restore has ended on that cluster's archive, it
replaces the cluster, as a deliberate restore would. Refusing an archive's later history would block every restore on a
machine whose clock is behind.

**Test.** `router_with_an_abandoned_restore_exits_beside_a_later_one`.
