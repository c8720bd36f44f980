# viewer-gets-replicas-deleted

**Found by** an independent model-run test of the guards.

**Symptom.** A viewer registered 24 identities that served its one copy and stated full 1 TiB quotas. Routers then deleted 18 to 20 of 21
honest replicas as surplus.

**Cause.** A replica that a tab merely brought ranked with the placed ones in the order of deletion, and stated quotas made space seem
short.

**Fix.** An unordered replica of a pack that has three counted ones becomes `Exclusion::Surplus`, when its challenge passes or its tab first
becomes trusted. It stays surplus across a failover, so that it is no new claim. A quota counts only up to the tab's free bytes plus its
packs at the maximum length; the mean length would understate honest tabs with long packs. Replicas that arrive while a pack has fewer than
three still count, so a party that waits can come to hold a pack, as the threat model says.

**Cost.** A returning tab's replicas no longer save a later copy, and each takes about 100 bytes on every router.

**Tests.** `durability/audits.rs` (simulated): `tabs_that_bring_their_own_copy_displace_no_placed_replica`.
