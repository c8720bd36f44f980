# stale-coordinator-loses-title, one-cut-link-stops-uploads, known-w4-valid-link-refused

**Found by** an independent model-run test of request histories under partitions.

**Symptom.** With one cut link between the leader and router 0, router 0 stayed ready and the leader was degraded. Six single closures
lost 7 of 16 packs, uploads stalled, and a lifted takedown still refused 11 or 12 of 20 downloads.

**Cause.** Being degraded did not depend on the catalog. Router 0 kept its share of the serials, and ordered no copy of a pack that its
catalog lacked. It also answered `TakenDown` as if it knew.

**Fix.** Heartbeats carry the sender's applied index, whether it has a leader, and the routers that it sees as degraded.
`network/catalog_lag.rs` degrades a router that is behind a live one, and the partial-partition rule ignores a router that is already
degraded, so the leader recovers. That alone still refused valid links (11 of 20), because a viewer takes its first router's denial as final. A
router that is behind, or for a takedown one without a majority, therefore answers `Unavailable`, and the viewer asks another.

**Cost.** Wire version 3. With no majority of routers, a taken-down link fails as "cannot confirm" and not with its cause. Until the
lag is detected, which takes the leader timeout plus 2 s, the old behavior remains.

**Tests.** `router-core/tests/membership.rs`: `follower_that_is_cut_off_from_the_leader_alone_is_degraded_and_the_leader_is_not`,
`without_a_leader_only_a_router_that_lacks_an_entry_is_degraded` and `router_that_is_behind_does_not_assert_a_takedown`.
