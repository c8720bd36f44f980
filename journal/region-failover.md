# The failure of a region

## Problem

In `premiere-30k.toml` a region's three routers pause during the burst. Its peers had both sessions there, so each waited a second for pongs and then raced other
routers. Its new viewers and all of that work went to the nearest region, whose routers then had 55% of the audience.

## Method

The scaled premiere is [the ninth](baseline-premiere.md#causes-of-the-collapse-simulated-at-b7b6c8e7) with two routers of 167 Mbit/s per region and a `cpu_factor` of 6, 17 s long,
with 8 or 12 s of playback, and seed 101. Every figure is one simulated run. `--log blindcast_sim::applications::client=debug` prints each seek with its region and phases.

**It overstates the routers' load.** Its small routers ping their tabs three times as often, and per-router traffic such as heartbeats is also multiplied by 6. After the failure all six
routers saturate, whereas at full size the two distant regions stayed idle enough to answer in 175 ms. So it cannot show what spilling over gains.

## Design

1. A standby is at another site if one is within 50 ms. A more distant one would make seeks late whenever a single router fails, so such a peer keeps both sessions at its site.
2. A lost standby is replaced over up to 8 s, and anywhere if several routers are dead. With the first rule alone, the neighbors of the failed site lost their standbys too,
   and everyone replaced them on the same routers at once.
3. A router delays its STUN answers by a fifth of its seeks' wait. [New viewers take the first answer](first-seek.md), so they go 80 ms further once the wait is 400 ms. That needs no
   round trip and no table of loads. A redirect after the challenge would cost three round trips to the busy router first.
4. A peer that has lost both routers tries two per site, nearest first.

## Measurements

p99 in ms with the failure:

| Scaled premiere | Cold | Connected | New |
| --- | --- | --- | --- |
| Rules 1 and 4 | 19,313 | 9 failed | 74 failed |
| All four | 5,473 | 4,280 | 6,510 |
| The same with standbys at the gateway's site | 18,282 | 6,639 | 12,256 |
| All four, with [fewer prefetches and hedges](slow-routers.md#what-still-multiplied) | 4,385 | 2,630 | 5,130 |
| The same with fewer pings | 4,144 | 3,094 | 4,863 |
| The fourth row without the failure | 1,760 | 998 | 2,099 |

The first row has 12 s of playback and the others 8, which overstates the gain of the second. Without the failure and with free CPU, the loads had about 1,670, 894 and 1,414.

The full size was run once, with rules 1 and 4 only, and stopped after the burst: 8,888, 6,547 and 9,211. Before the failure new viewers had 915/1,504 to 971/1,697 (p50/p99). After it, the
neighboring region's routers dropped requests at their timeout of 6 s, while the two distant regions had 1,052/2,284 and 1,005/2,722 over the whole burst. **Rules 2 and 3 have not been run at full size.**

## Limits

The targets of 1,500 and 1,150 ms are not met. A viewer that spills over pays about 15 times the added round trip, so spilling bounds the overload and cannot meet 1,500 ms: the nearest
region has to carry its neighbor's viewers. The delay follows only the core thread, and not the uplink. Connected viewers do not move.

## New viewers during the failure

Later, at full size and with idle core threads, 54 of 24,000 new viewers still took over 2 s ([crowd-caches.md](crowd-caches.md) has the method). Nearly all had ended on a router over 100 ms away:

| Viewers | Cause | Change |
| --- | --- | --- |
| 39 that were connecting when the routers paused | The router that had answered STUN fell silent, and further attempts were random | Without a session after four more round trips and 60 ms, a viewer probes the untried routers |
| 15 without UDP | Their race of connections closed after 195 ms, just before the neighboring region answered | It lasts until two routers have answered, or 1 s |

The longer race exposed a bug: a hedge could pick a router that was in the race, and the second hello ended the first session in the middle of its push.
A distant router that answers first still gets the seek. Waiting for the near one would help only on fast links, and was not built.
