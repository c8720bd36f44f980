# A premiere beyond the routers' uplinks

## Problem

On saturated test machines a premiere collapsed, and I had blamed the machines. The simulator collapses too once the load is high
enough: `swarm.toml` with three times the viewers had a p99 of 4.7 s and stalled 314%.

A set of 12 caches takes about 6 new viewers a second, and its first segment cost a 40 Mbit/s router 220 ms. A burst needs 8 to 14
sets at once. Their fills queued for seconds, so viewers and caches hedged to the same routers.

## Options

`sim swarm.toml --set loads.0.window_s=2` (250 viewers a second), seeds 11-22. Stall is the worst seed's.

| Variant | p50 | Mean p99 | Stall | Routers' share |
| --- | --- | --- | --- | --- |
| Before (seeds 11-13) | 2,083 | 2,894 | 307% | 127% |
| Only: a router refuses optional reads beyond 100 ms of reserved egress | 2,158 | 3,301 | 82% | 45% |
| Only: a new cache races its parent against the router | 1,401 | 2,888 | 220% | 98% |
| Both | 631 | 1,172 | 2.5% | 8.6% |
| Both, refusing beyond 200 ms | 648 | 1,382 | 2.0% | 10.3% |
| Both, refusing beyond 50 ms | 624 | 1,063 | 1.3% | 7.2% |
| **Both, and a busy cache is preferred to a new one by at most 100 ms instead of 200** | 609 | 1,131 | 0.7% | 5.2% |

Neither half works alone. The refusal is the redirect: the reader says that it has another path, so a router never refuses a reader
that has none. At the ordinary rate, refusing beyond 200, 100 and 50 ms gave a p99 of 507, 526 and 529 ms, so 100 ms is a
compromise. Not reporting caches that are silent together changed nothing in the simulator; it is kept for machines that stall.

The routers' share exceeds 100% in the first row because it counts queued bytes that were later discarded.

## Too few caches

With 100 tabs and no sharing viewers, demand is 57% of all uplinks. A router whose caches were full sent viewers to the three
holders. Seeds 11-13:

| Step | p50 | Mean p99 | Stall |
| --- | --- | --- | --- |
| Before | 7,364 | failed seeks | 142% |
| The above, and up to 88 viewers per cache when no tab is idle | 406 | 1,565 | 26% |
| A cache also serves the empty lanes next to it (be1c2e0) | 405 | 543 | 0 |

A new test found the second case: 24 tabs less one leave a lane with one cache, and that lane refused everyone.

## Announced premieres

Viewers are connected to all caches in advance, so all need the scene at once. `swarm.toml` announced had a p99 of 2,015 ms and
stalled 72%. The changes above gave 860 ms, and telling every cache to fill at the second seek gave 785 ms. Ordering those messages
parents first gained 12 ms and was dropped. That is still slower than no announcement (572 ms), although the median is 242 ms
against 405. On `peak.toml` an announcement gives 158 and 495 ms against 257 and 517.

## Still beyond capacity

With 20% of the viewers relay-only, `peak.toml` needs the routers' whole uplink for them, and stalls 11%.
