# Lowered quotas kept an upload out of full tabs

**Found by** an independent model-run test of storage. Two of four full tabs lowered their quotas, and an upload failed after 180 s
although two archives had every pack.

**Cause.** The excess of such a tab must move before it is deleted, and had nowhere to go. Its other replicas were evicted only where it was
the last holder, as in [that bug](upload-stalls-beside-evictable-replicas.md).

**Fix.** That bug's. Each eviction lowers the excess, so a moving replica counts again and can be evicted in turn.

**Cost.** None further. While no copy needs its space, a tab in a full cluster still keeps its excess, because it cannot move.

**Tests.** `upload_evicts_the_archived_replicas_of_tabs_above_their_quotas` and `excess_of_archived_packs_waits_for_space_and_then_moves`.
