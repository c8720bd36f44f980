# Hot content

## Problem

In `swarm.toml`, 50 viewers a second want one segment: 415 Mbit/s, against 120 Mbit/s of holders and 120 of routers. A tab that
copies from another tab pays a handshake and slow start, about 400 ms, so doubling cannot catch up within a seek. A router's
WebSockets to its tabs are already open. If it sends each of k tabs a different k-th of the segment, one copy supplies k uplinks,
and that copy arrives while the first viewers are still in their handshakes. The roofline with 6 lanes was 415 ms for `swarm.toml`,
and 257 ms (p50) and 498 ms (p99) for `peak.toml`.

## Steps in the simulator

Each row adds to the one before, unless it says that it was dropped. The first four are seeds 11-13, the others the mean of seeds
11-22.

| Step | swarm p99 | swarm stall | swarm router share | peak premiere p99 |
| --- | --- | --- | --- | --- |
| Router push to 6 lanes (9fcb15f) | 789-1,249 | 301-412% | 70-101% | 522-610 |
| Fills outrank playback; viewers spread evenly over routers | 646-1,074 | 53-73% | 35-40% | 485-582 |
| Tab-to-tab tree for later segments (fb54c89) | 658-972 | 11-18% | 9-11% | 485-589 |
| Adaptive relay deadline; playback counts toward a cache's load | 658-972 | under 0.1% | 3-5% | 515-644 |
| The same, 12 seeds | 772 | 0.25% | 3.4% | 594 |
| No new cache while the router's fills are queued | 784 | 0.12% | 3.3% | 594 |
| Any idle lane takes late units (dropped) | 833 | 43% | 8.4% | 523 |
| The same, only past the deadline; holders hedged after 400 ms | 907 | 0.12% | 3.6% | 582 |
| Blocks for routers outrank blocks for caches | 873 | 0.21% | 3.6% | 574 |
| A holder's share goes through both of its routers | 857 | 0 | 3.1% | 589 |
| Viewers' hedges yield to fills | 804 | 0 | 2.9% | 584 |
| 8 lanes | 735 | 0 | 2.8% | 568 |
| 12 lanes (9ebfa46) | 670 | 0 | 2.5% | 542 |

**Router push against a tree.** I expected push alone to be enough, since each cache serves dozens of viewers. It is on
`peak.toml` (the tree saves 1.1 points of router share), but not where tabs and routers have equal uplinks. The tree alone would add
a handshake to the first seek, so the router fills a cache for the seek and the tree fills it afterwards.

**The first collapse** was a feedback loop: a late fill made viewers hedge to the router, and the hedges delayed the fill.

**Lanes were the largest gain**, and I tried them last, after four scheduling changes that together gained nothing. Twice the lanes
is twice the cache capacity for the same router bytes, and one and a half fewer slow-start rounds. The cost is 12 peer connections
per viewer.

## Steps on real processes

`bench scenarios/swarm.toml` over 9 machines, one run each, with shorter playback after the first. The simulator gave a p50 of
405 ms and a p99 of 620 ms for the first row.

| Step | p50 | p99 |
| --- | --- | --- |
| Caches filled to 45% of their uplink on average, 100% in the ramp | 705 | 1,272 |
| At most 35%, also in the ramp | 506 | 1,160 |
| Spare caches, filled through the tree in advance (7f7da80) | 514 | 1,050 |
| Spares, and tabs pace seeks too (dropped) | 508 | 1,054 |
| No spares; relay credit capped at 25% of the router's uplink | 537 | 759 |
| The same with spares (dropped) | 526 | 853 |
| The same with tabs paced at 80% instead of 92% (dropped: within the noise) | 522 | 739 |

I blamed bursts of viewers and then mismeasured uplinks for the tail. Both guesses were wrong: the recruited tabs measured 38-62
Mbit/s on 40 Mbit/s links, and spares only delayed the first viewers (622 to 760 ms in the simulator). The cause was that 7% of a
premiere's demand exceeded the routers' whole uplink, so hedges kept a queue there (relay-deadline.md).

## Later findings

- **Short segments.** At 0.4 Mbit/s a segment touches 3 or 4 lanes, whose load was underestimated fourfold. Charging each lane for
  its own units lowered the mean premiere p99 of a 1/40 `population.toml` from 811 to 733 ms.
- **A hedged request counted as a second viewer.** With a 40 ms queue at the routers, seeks asked both routers, which made their
  packs hot and added router load. `peak.toml` seed 25 had a p99 of 1,058 ms, 6 seeks over 2 s and a router share of 14.5%. With the
  viewer's ID in the demand report, and routers paced at 94% instead of 97%, it has 610 ms, none and 8.4%.
- **The last units.** Letting idle lanes take the last sixth of a seek lowered the premiere's mean p99 from 546 to 493 ms, and from
  692 to 634 ms with 0.5% loss. Applied to playback too, it stalled `swarm.toml` by 64%, so only seeks use it.
- **`announce`** lowered the premiere's p50 from 252 to 154 ms, left its p99 at about 550 ms, and raised the router share from 7.5%
  to 9.1%. The first viewers wait for the fill, not for their handshakes, so I did not connect lanes without an announcement.

## The first half second

The slowest 1% of `swarm.toml` are its first viewers, who wait for the fill. `sim`, seeds 11-22, each row adding to the one before:

| Step | Mean p99 |
| --- | --- |
| Before | 690 |
| The router starts its own fill when it assigns the caches, not when their reads arrive | 602 |
| A path through another router is planned with at most 1/4 of the uplink | 563 |
| 1/8 | 535 |
| **1/20** | 494 |

Sending each block out of a holder once had made the routers send two thirds of a segment to each other, on the uplinks that fill
their caches. 1/40 gained nothing more. `peak.toml` did not change (490-497 ms), and with gigabit routers the cap does not bind.
On real processes the p99 of `swarm.toml` fell from 671-779 ms to 513-528 ms. Overload is in premiere-overload.md.
