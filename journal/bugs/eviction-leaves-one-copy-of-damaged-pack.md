# The eviction of a damaged replica left blocks with one copy

**Found by** an independent model-run test of recent fixes, on real processes. It was a regression of
[the fix for partial copies](restarted-tab-keeps-partial-copies.md).

**How it showed:** Two replicas of each pack lacked one block, and the third had only seven blocks. Nearly whole replicas gave
way to another title. After one departure, only 9 or 10 of 16 readable segments remained.

**Cause:** The tab deleted its replica if either of the two other holders served each of its blocks.

**Fix:** Both must serve each of them.

**Cost:** If each replica has a block that another lacks, none gives way, and an intact pack may stay at one replica until
tabs have space.

**Test** (simulated): `damaged_replica_never_gives_way_if_a_block_would_have_one_copy`. One input of
`third_partial_copies_give_way_after_their_tabs_restart` demanded such an eviction. It moved to the new test, and an input
with a safe eviction replaced it.
