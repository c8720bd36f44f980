# A lost title's bytes counted as used

**Found by** an independent model-run test of storage. Version 0.2.0 does the same.

**Symptom.** After all of a title's tabs were replaced by empty ones, an upload that would fit, such as `upload --revision-of`, was refused
with "no space".

**Cause.** The headroom was the tabs' quota less three replicas of every unarchived pack in the catalog, whether or not a tab had it.

**Fix.** Each router tracks the saved packs that no node has, even damaged or paused, and that parity cannot restore. The headroom omits
them, unless a router or an enrolled archive is missing. A returning tab makes its packs, and those that they let parity restore, count again.

**An earlier attempt** omitted every pack without a copy, and so gave away the space of reconstructions.

**Cost.** If an upload takes the space and only some of the old tabs then return, three replicas no longer fit. With the earlier attempt,
one of three returning tabs left 20 packs on two tabs in simulation, and this fix does not change that. It is the state that the cluster
would have if the tabs had stayed for the upload and two had closed afterwards. Each router also keeps an entry per lost pack.

**Tests** (simulated). `upload_fits_into_the_empty_tabs_that_replace_those_of_a_lost_title`,
`lost_packs_need_no_space_after_a_router_restart_and_until_a_holder_returns` and `absent_pack_keeps_its_space_while_parity_can_restore_it`.
