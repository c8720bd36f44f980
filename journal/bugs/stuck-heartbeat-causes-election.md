# Dropped connections between routers forced an election

**Found by** an independent model-run test.

**Symptom.** A firewall dropped the leader's established connections and allowed new ones. The followers campaigned.

**Cause.** openraft keeps one heartbeat in flight per follower. The transport waited 3 s for it, and a follower campaigns after 1.2 to 1.5 s.

**Rejected.** openraft's `soft_ttl` as the timeout. It is 112 ms, which is less than the round trip between continents, and the next
heartbeat would take another dead connection of the pool.

**Fix.** A heartbeat or vote that has no answer after two heartbeat intervals is repeated once on a new connection, and the first answer counts.
Requests with entries still wait 3 s for each dead connection, which delays a commit and causes no election.

**Test.** `leader_keeps_its_term_when_a_firewall_drops_the_established_connections`, with a proxy that stops forwarding. It was not run without the fix.
