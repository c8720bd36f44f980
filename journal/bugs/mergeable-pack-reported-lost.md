# A pack whose damaged replicas together were whole was reported as lost

**Found** while fixing [a similar report](reopened-tab-title-reported-lost.md), and confirmed in simulation.

**Symptom.** If every replica of a pack had another damaged block, and parity did not cover it, its title was `lost` until a copy had
merged them. That took 11 s for 40 packs, and does not happen while no tab can write.

**Cause.** Routers know that a replica is damaged, but not where, and had no state for that.

**Fix.** A title that would be lost, but for corrupt replicas whose repair has not failed, is `damaged`. A coordinator tells all routers when
a block repair has failed, or a merge for which the stripe allows none. The title is then `lost`. A block repair stores nothing, so it also
decides while no tab can write. The storefront's answers are unchanged, so it sells no damaged title, and the critical alert covers both states.

On real processes, three replicas with different flipped bits were `damaged` for under a second and then playable. With the same bit, they
were `lost` after 13 s.

| Rejected option | Reason |
| --- | --- |
| Presume that two damaged replicas are whole until a merge fails | A lost title would be reported as playable, and sold, for the same time |
| Tabs scan a damaged replica and report its bad blocks | No challenge covers that statement, so a dishonest tab or later damage would hide a loss |
| Report `lost` after the first failed merge (simulated) | A title that a block repair then restored was `lost` for 5 s |

**Cost.** One more title state, metric and directory update. A title that is lost through damage is first `damaged`, in simulation for 4 to 14 s.

**Limits** (from the code). A title stays `damaged` while no tab takes an order. After a failed repair it stayed `lost` if a
further damaged replica returned, which was [fixed later](mergeable-pack-stays-lost-after-staggered-return.md).

**Tests** (simulated). In `upload/requests.rs`: `title_whose_damaged_replicas_have_every_block_is_not_reported_as_lost` and
`title_whose_replicas_all_lack_one_block_is_reported_as_lost`. In `durability/damage.rs`: `failed_merge_is_final_if_the_stripe_allows_no_block_repair`.
The first replaces an expected failure that required such a pack to count as readable. A viewer cannot read it if all replicas are damaged
within one chunk, so the storefront would have sold it.
