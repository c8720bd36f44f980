# Last replicas and uploads waited 10 s for an eviction that no tab could make

A regression of [the fix for limited tabs](limited-tab-blocks-evictions-for-last-replicas.md).

**Found by** an independent model-run test of recent changes.

**Symptom.** Six nearly empty tabs had a download limit of 1 Mbit/s. Two holders of a 100 kB title closed, and the third 9 s later.
The title was lost in 2 of 2 runs. Before the regression it was copied in 0.7 s. An upload of 10 kB took 32 s, against 0.7 s.

**Cause.** `avoid_slow_tabs` waited if any replica was evictable, but only a tab without space evicts. A gateway also classifies a tab
as slow by the catalog's mean pack length, not by that of the waiting pack.

**Fix.** Gateways advertise their fullest fast tabs, and how many bytes their limited tabs can receive in 10 s. A copy waits only if a fast
tab in a domain that it may use lacks space, and no limited tab could finish it within the wait.

**Wrong attempt** (simulated). Classifying tabs by the waiting pack's length everywhere failed
`last_replicas_go_to_relay_only_tabs_beside_a_slow_direct_tab`.

**Cost.** Two more lists in a gateway's load.

**Limit** (from the code). A full fast tab may hold no evictable replica while another tab does. A copy that would take over 10 s then
still starts 10 s late.

**Tests** (simulated). The three `*_wait_for_an_eviction_*` of `durability/slow_destinations.rs`. The short upload took 35 s before.
