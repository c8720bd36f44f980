# Spreading viewers over the routers

## Problem

In `population-silent-faults.toml` on 140 machines, healthy routers answered 959 to 2,319 of the burst's seeks, and in a second run 781 to 2,011. Those with the most had a median
backlog of 135 to 330 ms and a cold p99 of 1,100 to 1,930 ms, and those with the fewest 100 ms and 730 to 1,080. In `sim`, and with 12 routers on one machine (66 to 94 seeks each), the shares were equal.

The second run's histories show two causes. New viewers were spread within a factor of two.

- **Connected viewers had 41 to 268 seeks per healthy router before any fault.** All 13,000 had connected within 2 s. The first router to answer becomes the gateway, so whichever routers were slow in those
  2 s lose their viewers for good. That is inferred: the histories do not show which were slow, or why.
- **Two routers collected the standbys.** Their sessions rose to 10,000 and 11,300 while the others' fell to 7,400 to 9,500. One had lost 48% of its CPU to the hypervisor. A router whose round trip
  from the gateway exceeds 10 ms counts as another site, and peers [move their standbys](region-failover.md) to such a site. The histories have no round trips, so this is inferred from the moves, and reproduced below.

## Design

1. Near sites with fewer routers than the gateway's get a share of its peers in proportion, and the other peers prefer the gateway's site. Equal sites, and two routers beside one, behave as before.
2. A viewer that has not read 4 to 12 s after its start returns to the router that it drew first, or for a page to a random one of those that it raced. It does so only within the gateway's site, which leaves out
   a router that stays slow. It then requests new lanes, because the previous gateway would no longer count it toward its caches.

## Measurements

Simulated: a quarter of the scenario's audience on 12 routers of 25 Mbit/s with `cpu_factor = 4`, 4,000 tabs, segments of the mean length, and the leader paused 2 s into the burst. A temporary patch counted each session
seven times in the routers' timeouts, as at full size. Cells have seeds 11 to 13 together, and then the range of the seeds. Each row changes one rule.

| One router is 12 ms away and runs 15 ms of 60 | Cold p99, ms | Connected | New | Over 2 s | Stalled, % | Servers' share |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,709 (2,342-3,313) | 2,904 (2,719-3,194) | 3,926 (3,196-4,415) | 543 | 4.0 / 8.8 / 13.1 | 0.28 |
| Rule 1 | 840 (815-906) | 829 (802-926) | 1,444 (1,345-1,523) | 4 | 0.02 / 0.33 / 0.57 | 0.09 |

| All connect in 2 s, while five routers run 40 ms of 200 | Cold p99, ms | Connected | New | Over 2 s | Stalled, % | Servers' share |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 838 (793-881) | 890 (753-1,057) | 1,163 (1,089-1,265) | 2 | 0.01 / 0.12 / 0.23 | 0.083 |
| Rule 2 | 742 (703-797) | 765 (654-848) | 1,046 (990-1,097) | 0 | 0.02 / 0.03 / 0.04 | 0.081 |

The first is harsher than the real run, because the simulated standbys have all moved before the burst. If the routers stay slow for longer than the 12 s, the return is declined: with four of them slow for 22 of the 28 s in
which viewers connected, their connected viewers rose only from 120-146 to 160-173, against 250.

**Costs.** A viewer that returns opens at most one more connection, and in a waiting audience 12 more channels. If a large site fails beside a small one, more of its peers have lost both routers.

## What failed

| Option or guess | Result |
| --- | --- |
| "A fixed difference of latency decides the races" | It explained the first run's two figures almost exactly, and was wrong. With 0.2 ms more per router new viewers had 210 to 279 per router, because the requests' own transmission outweighs that. With 1.5 ms, new viewers had 112 to 359 per router, and connected ones were unaffected |
| A new viewer picks between its two routers at random, at the second welcome | 136 to 332 per router. Its request has usually left by then |
| The same by the routers' backlogs | 146 to 328, and the same p99 as at random (1,053 against 1,052 ms, one seed) |
| Replacing a standby that was chosen for its STUN answer | It was part of those two variants. The real run shows no such concentration |
| Drawing the return from the sessions' random generator | It shifted every later draw, and `sweep-25001437.toml` then had two [late seeks](bugs/late-seeks-in-splits.md). The draw now derives from the peer's ID, as the other delays do. That the seed passes is no fix |
| A spillover that follows the uplink | Not built. Pages choose by their connections and not by STUN, and a crowd's pushes keep every uplink near 100 ms of backlog |

## A failed region

In a slice of `premiere-30k.toml` (8 routers of 350 Mbit/s, 4,000 tabs and 4,000 viewers), the failed region's viewers go to its neighbor, whose two routers get equal numbers, and twice those of the other regions.
Balancing cannot bring new viewers to 1,200 ms there. All six uplinks are 94% busy through most of the burst, so no router has pushes to spare. The slowest viewers are the failed region's mobile ones, 80 ms from the
nearest running router: 250 ms for the header, 190 for the reply and 480 for the first byte leave 280 ms for 1.5 MB, which takes their downlink 240 without slow start or loss. The next region is another 80 ms away.
