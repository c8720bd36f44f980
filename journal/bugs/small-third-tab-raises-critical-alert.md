# A night with three unequal tabs raised a critical alert

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Beside two large tabs, a small one was full. `BlindcastRepairBacklog` became pending at a headroom of 94% (2 of
2).

**Cause.** The rule took three tabs and enough total quota as proof that three replicas fit, but a tab holds only one replica
of a pack.

**Fix.** It requires three tabs with free space, which `capacity.open_tab_count` reports.

**Cost.** With fewer such tabs, a stalled repair raises only `BlindcastReplicasMissing`, for packs that no archive has.

**Test.** `two tabs with ample space beside a full one are no repair backlog` in `alerts.test.yml`, with simulated figures.
