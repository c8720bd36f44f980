# Last replicas and uploads wait 10 s for an eviction that no tab can make

**Open.** A regression of [the fix for limited tabs](bug-limited-tab-blocks-evictions-for-last-replicas.md).

**Found by** an independent model-run test of recent changes.

**Symptom.** Six nearly empty tabs had a download limit of 1 Mbit/s. Two holders of a 100 kB title closed, and the third 9 s later.
The title was lost in 2 of 2 runs. Before the regression it was copied in 0.7 s. An upload of 10 kB took 32 s, against 0.7 s.

**Cause.** `avoid_slow_tabs` waits if any replica is evictable, but only a tab without space evicts. A gateway also classifies a tab
as slow by the catalog's mean pack length, not by that of the waiting pack.

**Attempts** (simulated). Classifying tabs by the waiting pack's length everywhere failed
`last_replicas_go_to_relay_only_tabs_beside_a_slow_direct_tab`. Waiting only if a fast tab lacks space, and the pack fits into no limited
tab's backlog, passed the existing tests of `slow_destinations`. It is not applied, because the other tests have not run with it.

**Expected failure.** `tests/known-bugs/history/last-replica-waits-for-impossible-eviction.py`, on real processes.

[One patch](slow-destinations-attempt.patch) has the attempts at both regressions of that fix.
