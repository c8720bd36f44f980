# Spare replicas kept other packs at one replica

**Found by** an independent model-run test, on real processes.

**How it showed:** 24 of 41 packs stayed on one large tab, while every older pack had three replicas and a spare one. The film was lost with that tab.

**Cause:** Each pack offered one candidate for eviction. If it had a spare replica, that was the candidate, although its tab already had the waiting pack.

**Fix:** Every excluded replica and the counted ones are candidates; see [one model of space](../space-model.md).

**Cost:** None measured.

**Test:** `third_replica_gives_way_beside_a_spare_one_on_the_endangered_packs_holder` (simulated).
