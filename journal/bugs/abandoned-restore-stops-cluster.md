# A router with an unfinished restore stopped the cluster that was restored elsewhere

**Found by** an independent model-run test.

**Symptom.** It booted, adopted an archive's catalog, and every running router exited.

**Cause.** Each adoption dated the history anew, and after the history that it continued. The pending restore announced
that history and ignored the answers.

**Fix.** The history is dated by `catalog restore`. A pending restore first probes without naming a history, and waits
if a router's is later than that command. It announces its own only to the routers that have just answered.

**Cost.** Two probes per round instead of one, until the restore ends.

The first version of this fix [overlooked the archives](abandoned-restore-adopts-successor.md), and
[exited for good](restore-yields-to-former-router.md).

**Test.** `router_with_an_abandoned_restore_waits_beside_a_later_one`.
