# All three replicas stayed in one household beside spare ones elsewhere

**Found by** an independent model-run test, on real processes.

**How it showed:** 21 of 37 packs were in one network, beside 129 spare replicas in three others.

**Cause:** A copy that lacked only a failure domain requested no eviction.

**Fix:** It requests one from tabs in other domains. A pack in one domain outvalues third replicas; see [one model of space](../space-model.md).

**Cost:** Such a pack gets a fourth replica, and its duplicate gives way later.

**Test:** `spare_replicas_give_way_to_a_copy_in_a_further_network`, and the sweep profile `households` (simulated).
