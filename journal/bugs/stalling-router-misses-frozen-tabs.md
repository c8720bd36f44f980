# stalling-router-misses-frozen-tabs

**Found by** an independent model-run test of the core.

**Symptom.** A router that was paused for 0.4 s in every 1.2 s never noticed frozen tabs, and called a title safe until it was lost.

**Cause.** Each stall or overload restarted the timeouts of pings and challenges.

**Fix.** The router sums the time of its stalls and overloads, and a timeout is extended by the growth of that sum.

**Cost.** None measured.

**Tests.** `durability/failover.rs` (simulated): `router_that_stalls_every_second_notices_a_frozen_tab`.
