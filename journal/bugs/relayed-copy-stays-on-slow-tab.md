# A slow tab kept the only copy from a relay-only tab or from damaged replicas

**Found by** a model-run audit of this journal, and confirmed in simulation.

**Symptom.** Two of six empty tabs had an undeclared 1 Mbit/s downlink. Packs whose last replica was on a relay-only tab waited 138 s
for a second, against 7 s without those tabs. Packs with only damaged replicas waited 126 s for an intact one, against 11 s.

**Cause.** [The gateway's measurement](slowed-link-blocks-repair.md) of urgent copies skipped those sources.

**Fix.** They are judged by their uplinks like any other. Uncounted holders may never answer, so a copy from them is not judged while
its tab reports no progress. The two cases now take 17 s and 53 s.

**Cost.** A slow relay could make a healthy destination appear slow. With router uplinks of 4, 10, 30 and 100 Mbit/s and no slow tab,
no copy moved.

**Tests** (simulated). In `slow_tabs.rs`: `relayed_copy_of_a_last_replica_leaves_a_tab_with_an_undeclared_slow_downlink` and
`merge_of_damaged_replicas_leaves_a_tab_with_an_undeclared_slow_downlink`.
