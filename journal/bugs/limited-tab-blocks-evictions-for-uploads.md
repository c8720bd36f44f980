# One slow tab with free space slowed every upload into full tabs

**Found by** an independent model-run test of the core, on real processes.

**How it showed:** Fast tabs were full of archived packs. An upload of 16 MiB took 154 to 448 s beside an empty tab with a
limit of 1 Mbit/s, and 6 s without it.

**Cause:** Archived packs were evicted only if no tab had space.

**Fix:** Uploads use [the fix for last replicas](limited-tab-blocks-evictions-for-last-replicas.md), and evict what they
would if no tab had space. An upload's write that hangs for 20 s now marks its tab as slow, and the copy moves.

**Cost:** Archived packs may be evicted while a slow or busy tab has space. If no eviction succeeds, a copy to a slow tab
starts up to 10 s later.

**Limit** (from the code): An upload's copy that advances slowly is not moved, so an undeclared slow downlink still delays
the packs that it has accepted.

**Tests** (simulated): the two `upload_evicts_archived_packs_beside_*` of `durability/slow_destinations.rs`. On real
processes the upload took 9 s, in one run of a debug build.
