# A pack whose damaged replicas together are whole is reported as lost (open)

**Found** while fixing [a similar report](bug-reopened-tab-title-reported-lost.md), and confirmed in simulation.

**Symptom.** If every replica of a pack has another damaged block, and parity does not cover it, its title is `lost` until a copy has
merged them. That took 11 s for 40 packs, and does not happen while no tab can write.

**Cause.** Routers know that a replica is damaged, but not where.

**Options,** none of which was built:

| Option | Objection |
| --- | --- |
| Presume that two damaged replicas are whole until a merge fails | A lost title would be reported as playable, and sold, for the same time |
| Tabs scan a damaged replica and report its bad blocks | No challenge covers that statement, so a dishonest tab or later damage would hide a loss |
| A tab reads all blocks without storing them, and reports the result | It takes as long as the merge, so it helps only while no tab can write |

**Test.** `damage::pack_whose_damaged_replicas_have_every_block_is_not_reported_as_lost`, an expected failure.
