# A slow tab with a generous download limit took copies of last replicas from a faster relay-only tab

A regression of [the fix for slow relay-only tabs](slow-relay-only-tab-captures-copies.md).

**Found by** an independent model-run test of recent changes.

**Symptom.** Two empty direct tabs had a download limit of 20 Mbit/s and links of 200 kbit/s. A relay-only tab had 1.5 Mbit/s.
Two holders of a 6 MiB title closed, and the third 70 s later. The title was lost in 3 of 3 runs.

**Cause.** A gateway advertised a slow tab's download limit as its rate, even if a copy had just measured a far lower one.
The relayed copies were canceled in favor of that tab, and their progress was lost.

**Fix.** `get_limited_copy_rate` takes the lowest of the limit, the saturated downlink that the tab reports, and the total rate of
its copies when one was last found slow. Omitting all tabs with a slow copy would also omit those that do reach their limit.

**Cost.** A tab that was measured during a passing congestion is underrated for up to 60 s, so a copy may stay on a slower relay-only tab.

**Limit.** A tab counts as fast again 60 s after its last slow copy, and may then take copies once more. In a simulated sweep of 64 such
clusters, the time until *every* pack had a second replica was unchanged in most, and changed in both directions in the others.
With three routers, [another bug](relayed-copies-stall-with-three-routers.md) added to the delay.

**Test** (simulated). `last_replicas_stay_on_a_relay_only_tab_beside_tabs_that_are_slower_than_their_limit` in `durability/slow_destinations.rs`.
The two packs that restore the title arrive after 76 to 93 s, against 139 to 158 s without the fix.
