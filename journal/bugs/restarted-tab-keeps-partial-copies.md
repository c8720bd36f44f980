# A restarted tab's partial copies never gave way

**Found by** a review of [the fix for partial copies](partial-copies-block-repair.md), and confirmed in simulation.

**Symptom.** An intact title stayed at one replica while full tabs kept three damaged replicas of each pack of an unrecoverable one.

**Cause.** Only the gateway's session knew the sources of a partial copy. After a new registration it looked like an original damaged
replica, which may have the only copy of a block.

**Fix.** Gateways remember nothing. A tab that is to evict a damaged replica downloads the two others, and checks that each block that
either lacks is corrupt in its own store too. It then stops serving the replica, reads one more block from each of the two, and deletes.
Two tabs that rely on each other cannot both pass that last read. The downloads bypass the blocks that the tab retains from failed
fetches, which may have come from its own replica.

**Rejected on paper.** Sources that outlive the session may have lost blocks since. A list of blocks that a holder merely states would let
a dishonest one have a real replica deleted.

**Cost.** An eviction downloads the pack at least twice. A tab whose replica has a block of its own, or a bad sector where the others
lack the block, keeps it and repeats the check at most hourly.

**Tests** (simulated). `third_partial_copies_give_way_after_their_tabs_restart`, `third_partial_copies_give_way_to_second_replicas` and
`damaged_replicas_that_have_unique_blocks_never_give_way`. Without the last read's exclusion, the first one left packs with one damaged replica.
