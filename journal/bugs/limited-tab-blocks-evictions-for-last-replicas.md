# One slow tab with free space stopped all evictions for last replicas

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** All fast tabs were full, and a tab with a limit of 1 Mbit/s was empty. After 90 s, 8 of 35 last replicas
had been copied, and the next closure lost the title. Without that tab, all were copied in 22 s. In simulation, an
undeclared slow downlink or hung writes had the same effect.

**Cause:** A coordinator requested an eviction only if no tab had space, however slow or busy that tab was.

**Fix:** Three more events request space for a last replica:

- Gateways advertise the space of tabs that are not known to be slow, and none has any. The copy then passes over slow tabs
  for up to 10 s if a replica could be evicted, because a slow copy also occupies its source's transfer.
- Gateways still reject the copy after its filter has been relaxed.
- A gateway finds a running copy too slow, and no fast tab has space for it.

**Wrong attempt:** Rejections of lost packs counted too. They then evicted damaged replicas needlessly, and
`third_partial_copies_give_way_after_their_tabs_restart` failed. Saturation does not mark a tab as slow here, because heavy
repair saturates every new tab.

**Cost:** One more list in a gateway's load, and one more outcome. Third replicas may be evicted while a slow or busy tab has
space. If no eviction succeeds, a copy to a slow tab starts up to 10 s later. In 30 simulated seeds of `repair.toml`, 147
packs lost their last replica before and 135 after, with the same repair traffic.

**Limit** (from the code): A slow tab in a new failure domain still precedes a fast one in a holder's domain.

**Tests** (simulated): the three `last_replicas_evict_beside_*` of `durability/slow_destinations.rs`. On real processes, all
35 packs were copied in 29 s, in one run of a debug build.
