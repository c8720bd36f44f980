# A restore exited in favor of the router that it was to replace

**Found by** an independent model-run test of [the fix that caused it](abandoned-restore-stops-cluster.md). No release has it.

**Symptom.** After an earlier restore under a clock 2 h ahead, the restoring router exited for good, and the former one stayed.

**Cause.** A history dated after `catalog restore` counted as a later restore's. A wrong clock looks the same.

**Fix.** Two records order histories without a clock. The operator's saved summary names the cluster's history, so a restore
knows that it follows that one. For any other later date, the restore waits and records the date, and a repeated
`catalog restore` follows it. The new history is dated after both.

Probing the routers from `catalog restore` was rejected, because the manual stops them first. The summary's head time was
rejected as the bound, because after a clock step it would give several restores the same date.

**Cost.** With a wrong clock and no current summary, the operator repeats one command.

**Test.** `router_with_an_abandoned_restore_waits_beside_a_later_one`, and
`saved_summary_orders_a_restore_whose_clock_is_behind`.
