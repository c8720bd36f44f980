# A long archived pack kept short ones out of free space

**Found by** an independent model-run test of the simulator's scenarios. It has not been shown on real processes.

**Symptom.** After half of the tabs closed beside an archive, up to 18 archived packs lacked a replica that fitted into the other tabs'
remaining space, which was 0.3 to 0.7% of their quota.

**Cause.** If no tab had space for the first archived pack in the queue, `start_class` examined no later one.

**Fix.** The long pack stays first, so that evictions serve it. Once per second the coordinator tries the next 512 tasks behind it, unless
it has evicted a replica in the last 30 s. For an hour, a pack that was placed this way is not evicted for a copy of the long pack's value,
which would repeat the copy and the eviction without end.

**Failed attempt.** Placing only the packs that are too valuable for that eviction left 13 without a replica.

**Cost.** Up to 512 catalog lookups per second and router while the tabs are full.

**Test** (simulated). `short_archived_packs_fill_the_space_that_a_long_one_cannot_use`.
