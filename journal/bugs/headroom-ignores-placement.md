# The dashboard showed headroom that no upload could use

**Found by** an independent model-run test of the dashboard.

**Symptom.** With tabs of 5, 5 and 0.01 GB, it said "Healthy" and 9.4 GB of headroom while a 5 MB upload was refused. It did not say that an
offline archive stops uploads. It counted a viewer on both of its routers, counted only one lane of a hot title, and counted archives as tabs.

**Cause.** The headroom was a sum of quotas, but a tab holds at most one replica of a pack.

**Fix.** Of a total `S` whose largest tabs have `a` and `b`, three replicas on distinct tabs can use `min(S, 3(S - a)/2, 3(S - a - b))`. Gateways
report their two largest quotas and free spaces, and the headroom is at most this share of each. Admission uses the headroom, so such an upload
is refused before it sends a pack. The dashboard warns below 2% of the quota, as the alert rules do.

| Rejected option | Reason |
| --- | --- |
| Only quotas | Small tabs that hold the same packs are full sooner than the formula assumes |
| Only free space | Tabs that are full of archived packs make room by eviction, so uploads that fit would be refused |
| Distinct failure domains | An upload is saved on three tabs of one household too |
| A negative headroom when saved packs exceed the share | It would end admitted uploads. With two tabs it also hid how much quota is missing, which a simulated test showed |

**Limit.** That formula was an upper bound, and both placement and eviction fell short of it.
[A lower estimate replaced it](headroom-exceeds-small-tabs.md).

A viewer now counts where it requested a segment in the last 30 s. One that changes its router counts twice for that long, and a paused one not at all.

**Tests** (simulated). `headroom_is_what_uploads_can_use_beside_a_small_third_tab`,
`headroom_follows_the_free_space_if_small_tabs_hold_the_same_packs`, `routers_do_not_count_archives_as_their_tabs` and
`routers_count_each_viewer_once_whether_or_not_it_uses_a_cache`. `dashboard.test.js` checks the alerts.
