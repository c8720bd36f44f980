# Where the time goes on real machines

## Questions

One machine of 32 cores cannot answer these, because the load generators fill it before the routers are busy.

1. Where does a seek's time go in `population-internet.toml`, with 40,000 tabs, 12 routers, 15,000 premiere viewers and two power cuts? Were the
   tabs' and viewers' machines the limit?
2. Does a router sustain its share of `premiere-30k.toml` through a real network stack with TLS, range endpoint included, while another fails?
3. Do 300 Chromiums behave as the tabs and viewers of `bench` do? That has [its own entry](browsers-on-real-machines.md).

All machines were virtual, with 8 cores. Their speed differs by up to a factor of 2, and their network tunnels use their own cores. The programs had the
release profile without link-time optimization. A script sampled `/proc` on every machine each second, and sent pings to two others.

## The main job at full size

12 router machines, 80 for tabs and 48 for clients, with seed 71 and without TLS. The scenario has a tenth of the real bitrates and link rates. The burst lasts
from 40 to 50 s. The leader lost power at 42 s and a machine with 500 tabs at 44 s, and they resumed at 80 and 100 s. Their peers get resets, so the failures are not silent.

**The limit** is `roofline`'s figure: idle links, no loss, no CPU time, and a segment divided perfectly among its paths. It ignores the routers' uplinks, and is a true lower
bound only in that sense. Times are in ms, at 5056610b, from one run.

| | Cold seeks (6,126) | Connected (10,000) | New (5,000) |
| --- | --- | --- | --- |
| The limit, p50 / p99 | 148 / 347 | 108 / 220 | 210 / 367 |
| **Whole seek, p50 / p90 / p99 / last** | **223 / 453 / 846 / 1,442** | **294 / 670 / 1,021 / 1,839** | **677 / 1,091 / 1,609 / 2,172** |
| Over the limit, p50 and p99 | 1.5, 2.4 | 2.7, 4.6 | 3.2, 4.4 |
| Connect and open the title | 0 | 0 | 139 / 206 / 279 / 403 |
| Locate | 47 / 76 / 108 / 248 | 56 / 95 / 156 / 531 | 57 / 93 / 141 / 1,000 |
| Wait for the first byte | 80 / 139 / 502 / 830 | 127 / 207 / 296 / 601 | 348 / 512 / 646 / 1,244 |
| The other bytes | 100 / 243 / 412 / 785 | 100 / 422 / 742 / 1,670 | 139 / 376 / 918 / 1,418 |
| Those four steps' shares, in the fastest 90% | 0, 21, 33, 46% | 0, 19, 41, 40% | 23, 10, 43, 24% |
| `sim` with such faults at fbe9389e, p50 / p99 | 198 / 639 | 218 / 591 | 492 / 779 |
| [0.2.0 on 124 machines](real-machines.md), p50 / p99 | 249 / 1,804 | 459 / 2,375 | 1,252 / 3,271 |

Two seeks took over 2 s, against 878 before. None failed, 0.04% of the playback stalled, no read was wrong and no chunk was lost. The target is 1 s and no late seek.

| Mean of the burst | Computing, in cores | Sending | Disk busy | Waiting |
| --- | --- | --- | --- | --- |
| Router | 1.1; the core thread 48%, and at most 76% | **90% of its uplink** | 0.5% | A request waits 2 ms for the core thread at p90, and bytes wait 560 ms for the uplink at p50 |
| Tabs' machine | 2.5 | 111 Mbit/s | 1.4% | 41% idle; a timer's worst delay per second is 2 ms at p50, and at most 35 |
| Clients' machine | 2.3 | Receives 160 Mbit/s | 0 | 41% idle; 2 and 24 ms |

Tunnels and the kernel took about 1.7 further cores on each machine, and the hypervisor 7%.

**The routers' uplinks are the limit.** Control messages take 30 to 47 of their 100 Mbit/s, which would be 3 to 5% at full rates. From 44 s on, playback with a short buffer takes most of the rest.
Seeks then get no push, and wait for a data channel. A cold seek takes 537 / 1,307 ms in the burst, and 216 / 571 outside it.

**The tabs' and viewers' machines were not.** New viewers have a p99 of 1,632 ms on the least busy quarter of the clients' machines, and 1,611 on the busiest. But the tunnels added a
round trip of 6 ms at p50 and 25 at p90, and 26 and 79 ms at the routers in the 2 s after the cut. A new viewer needs about ten round trips, so that may be much of the difference from `sim`.

**The last were last because of the fault and their links.** 46 of the 50 slowest new viewers started between 41 and 44 s, when 3,660 tabs changed routers and seeks queued for 250 to 390 ms.
About 60% of each load's slowest 1% have the 5 Mbit/s link, against 25% of all. Their last byte came 0.8 to 1.0 s after the first in the premiere, and most of them asked a router again.

## The second run collapsed

The same at 320dc0b0, with [`starts_relayed`](browsers-on-real-machines.md) for the new viewers, on other machines:

| | Cold | Connected | New |
| --- | --- | --- | --- |
| p50 / p90 / p99 | 393 / 1,691 / failed | 393 / 800 / 1,669 | 1,009 / 1,603 / 2,652 |
| Over 2 s, and failed among them | 502, 81 | 63, 1 | 197, 0 |
| Stalled | 2% | 40% | 35% |

Nothing was lost and no read was wrong. These machines were worse: the hypervisor took 21%, and pings to one router took 128 ms at p50. But **the overload grew for 30 s after the burst**, and
ended only when the viewers left. On one router, requests in seek mode rose from 350 a second at 50 s to 1,800 at 70 s. It admitted up to 12 times its uplink in bytes, and
sent none at the priority of the caches' playback fills. I infer this loop: late playback asks as a seek, relays once the price has reached its cap of 865 ms, and displaces the fills, so
that the lanes are late for everyone. [A later trace](overload-feedback.md) corrected that.

I first suspected a regression, and two checks speak against it. A third of the scenario ran on one set of 47 machines, with four routers of 122 Mbit/s of which the leader is killed:

| p50 / p99, one run each | Cold | Connected | New | Over 2 s | Stalled |
| --- | --- | --- | --- | --- | --- |
| 5056610b | 244 / 844 | 236 / 972 | 716 / 1,598 | 4 | 0.02% |
| 320dc0b0, `starts_relayed` | 222 / 520 | 236 / 723 | 814 / 1,597 | 2 | 0 |

And the old code has the same loop. These are the connected viewers' stalls in simulated parts of the scenario:

| Viewers, and uplinks in Mbit/s | fbe9389e | 320dc0b0 | With `starts_relayed` |
| --- | --- | --- | --- |
| 2,500, and 2 × 65 | 0.2% | 0.1% | 0.5% |
| 2,500, and 2 × 45 | 1.9% | 1.8% | 65% |
| 405, and 14 | 225% | 199% | 114% |

So the scenario runs near a threshold, which slow machines and the page's start can cross. Next: reserve uplink for fills before any one viewer's bytes, and let a viewer
that has lanes relay nothing while the price is at its cap.

## A router's share of the large premiere

Three routers with TLS and range endpoints of 1 Gbit/s, and three machines with `full_index`: 10,000 tabs with full inventories and repair, and viewers that read the whole segment from any range endpoint that they are offered.

```sh
full_index --machines HOSTS --machine-index N --router-machines 3 --router-count 3 --secret HEX --tls-directory DIR --directory DIR --tab-count 10000 \
  --title-count 4037 --bursts 750:10:range,750:10:range --burst-duration-s 10 --viewer-lifetime-s 20 --pause-router-at-s 4
```

Cells are the load machines' p99 from the start of a connection to the locate reply, and the core threads' peak. The last two rows have 40 titles, and viewers that stay 4 s. Each column had its own machines.

| New viewers a second per router | fbe9389e | e7f15d5f |
| --- | --- | --- |
| 250, the share | 90 to 136 ms, 55% | 85 to 92 ms, 39% |
| The same, and one router is paused | 535 to 786 ms, 91% | 132 to 141 ms, 64% |
| 500 | 222 to 259 ms, 66% | 37 to 115 ms, 45% |
| 1,000 | 29% unanswered, 98% | 159 to 204 ms, 75% |

**A router sustains its share.** At fbe9389e it also sent 900 Mbit/s, with 1.9 cores, the tunnel's 1.1 aside, and 1 GiB. The columns are not comparable: routers now rarely offer their own endpoints to a crowd,
so the second sent under 200 Mbit/s. In the collapse at 1,000 a second, one router accepted 6,300 connections a second where about 2,100 were needed. At 1,500 the load machines were saturated.
