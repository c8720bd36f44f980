# What routers send, and in which order

## Problem

At a5cbf8a a router pushed 45% of each seek, the remainder with 5% of its uplink, and nothing during a premiere. Its four 80 Mbit/s routers in `internet.toml` were
mostly idle before the premiere, and overloaded during it.

All figures are simulated, and times are in ms. "Shortened" is `internet.toml` with 34 s of cold seeks, the premiere at 10 s with 12 s of playback, and the pause at 14 s.
The viewer's fetcher (fetch-planner.md) and the simulator's TCP model changed during this work, so only the figures of one row are comparable. Most are one run of seed 3;
pairs are seeds 3 and 4. A premiere's p99 is its second or third slowest seek, and varies by 150 ms.

## The roofline

Three routers send 225 Mbit/s while the fourth is paused. The demand in that part of the burst:

| Traffic | Mbit/s |
| --- | --- |
| Playback of premiere viewers without UDP | up to 78 |
| Cold viewers that reach no holder | 16 |
| Cache fills | 60 with a tree per router, 20 with one per region |
| Blocks between routers | 15 |
| Starts of the other cold seeks; all of their bytes | 52; 116 |
| Starts of unconnected viewers' seeks; all of their bytes | 50; 103 |

The first four rows have no other path, and leave about 95 Mbit/s for a demand of 219. A ninth of the cold seeks fall in the burst, so the cold p99 is the p90 of seeks that
use new channels, which is 610-820 ms. A p99 of 600 ms therefore needs faster channels or larger routers, and a playable p99 of 350 ms competes with the stall limit.

## Design

- A router predicts each seek's time over new channels. It pushes the whole seek if that exceeds a deadline, which rises with its backlog and as its budget is spent.
  Otherwise it pushes what plays until the channels deliver, and under overload nothing. Lengths between those gain little (relayed-start.md).
- The gateway divides a push between the viewer's two routers, by their backlogs and their own holders. Fast routers do not (browser-seek.md).
- Reads have deadlines, and the multiplexer sends the earliest first within a priority. Overdue connections take turns, which bounds what a false deadline gains.
- Nearby routers join their cache trees.

## What each change gained

| Change | Scenario and measure | Without | With |
| --- | --- | --- | --- |
| Whole pushes by forecast, with one router | Cold load alone, p50 / p99 | 490 / 723 | 401 / 708 |
| Two routers | The same | 401 / 708 | 351 / 611 |
| Reading through another router three times as reluctantly | The same; routers' share | 351 / 611; 66% | 361 / 601; 59% |
| A push's remainder stays above playback, and fills are due at once | Shortened, cold p99; share | 1,251; 30% | 949; 13% |
| One cache tree per region | Shortened, unconnected p50 | 876, 820 | 708, 751 |
| | Connected viewers' stalls | 1.5, 0.6% | 1.0, 0.4% |
| No start for near viewers under overload | Whole, premiere stalls; cold playable p99 | 1.03%; 389 | 0.78%; 572 |
| Fills outrank their viewers, whose hedges are refused by the backlog of their own priority | `swarm.toml` in 2 s, p99; stalls | 1,168; 4.6% | 728; 0% |
| A viewer without peers requests a whole segment at once | Whole, and its first 62 s; premiere stalls | 1.46, 0.62% | 0.16, 0.21% |
| A seek that has already waited is due earlier | First 62 s, seed 4, unconnected p99 | 1,304 | 1,033 |
| Rebuffering yields to seeks, and a whole push still opens 12 channels | Shortened with 1% loss each way, seeks over 2 s | 15 | 4 |

Deadline order was not measured against round robin alone. The row on starts also has a longer forecast for lanes.

## What failed

- **One queue for playback and the remainders of seeks.** I expected deadlines to make priorities unnecessary. Under overload every reader is overdue, so a remainder got one
  share in twenty: the cold p99 was 1,929 and 1,457 ms, against 1,207 and 1,183 before any change.
- **Fills with their reader's deadline.** Late fills made caches ask their second router too. Routers queued 215 MB of fills for 44 MB of distinct blocks, and 5.5% stalled.
  Delaying only the fills of full buffers, by up to 1 s, raised stalls from 0.78 to 0.96%.
- **Accepting viewers' hedges up to 400 ms of backlog.** They starved the fills in a short burst; see the table.
- **A limit on pushes proportional to the handshake.** With 120 ms to every router it was never reached. It now saturates.
- **Sending short buffers at the priority of seeks**, for hot content. Cold viewers' stalls rose from 0.9 to 4.5% (seed 62), and the premiere's did not fall.
- **A longer probe timeout for late routers.** Viewers without UDP receive 20-30% duplicates under overload, but this did not lower their stalls.
- **A budget that also stops starts.** This was rejected by arithmetic. The first 30 s of `internet.toml` have only plays of 4 s, whose starts alone are 31% of their bytes.
  No router can tell them from `repair.toml`, so a hard limit of 20% would remove the start from about a third of those seeks. The budget therefore limits only remainders,
  and `repair.toml` and `faults.toml` exceed it: 28% and 36%, against 37% and 58% before. `peak.toml` has 17%.

## Stalls against seeks

Seed 62 has a premiere segment of 1.4 MB and 22 premiere viewers without peers. Its unconnected load:

| `max_push_backlog` | p99 | Stalled |
| --- | --- | --- |
| 400 | 1,083 | 1.42% |
| 250 | 1,059 | 0.98% |
| 150 | 1,271 | 0.40% |
| **200, with twice the time already waited added** | 970 | 0.79% |

Counting a forecast beyond 1.4 s as waiting time lowered the slowest cold seek of `world.toml` from 2,120 to 1,715 ms (seed 71).
With the later fetcher, delaying the fills of full buffers did lower stalls, from 1.42 to 0.82%. It was not kept, because it raised the routers' share from 15.4 to 19.6%.

## Relaying through tabs or through routers

A lane is a relay through a well-connected tab, so the premiere measures both. Medians of the shortened scenario, seed 4:

| Viewer | Through tabs | Through routers |
| --- | --- | --- |
| Connected | 296 (238 seeks) | 464 (11) |
| Unconnected | 958 (13) | 566 (92) |

The groups are not random: viewers without UDP have slower links, and unconnected viewers use tabs alone only when routers are busiest. Tabs win once their channels are open,
and routers before that. Cold content is not relayed through tabs. It would help only viewers that have UDP and reach no holder, about 1% of the cold seeks,
and only after their first segment. Viewers without UDP cannot reach a tab at all.

## Result

Whole scenarios with seeds that no choice used. In brackets is a5cbf8a with seed 3, under its more optimistic TCP model. The new fetcher's gains are included.

| Load | p50 | p99 | Playable p99 | Stalled |
| --- | --- | --- | --- | --- |
| `internet.toml`, seeds 81-83, cold | 364-366 (511) | 674-746 (1,127) | 479-559 (688) | 0.05-0.19% |
| Connected | 223-253 (253) | 498-572 (650) | 415-544 (481) | 0-0.12% |
| Unconnected | 480-610 (754) | 677-914 (1,133) | 500-613 (960) | 0-0.20% |
| `world.toml`, seed 81, cold | 451 | 1,171 | 813 | 0.53% |
| Connected | 235 | 541 | 535 | 0.03% |
| Unconnected | 560 | 806 | 675 | 0.01% |

Four other seeds of `internet.toml` (62 and 71-73, one change earlier) were worse: p99 772-818, 547-713 and 891-1,121, and 0.17-0.79% stalled. No seek of these runs took 2 s.
Routers sent 14-16% of the bytes in `internet.toml`, and 20% in `world.toml`.

Single runs of slightly earlier builds follow. "A tenth" is `navalia-internet.toml` with 4,000 tabs, 1,500 premiere viewers, three routers of 400 Mbit/s, 8 s of
playback and a small catalog, which leaves out most repair.

| Scenario | p99: cold, connected, unconnected | Over 2 s | Stalled, worst load |
| --- | --- | --- | --- |
| A tenth | 665, 577, 731 | 0 | 0.8% |
| A tenth, 35% symmetric NATs | 946, 709, 1,125 | 0 | 0.06% |
| A tenth, all unconnected | 1,679, -, 1,548 | 2 | 2.9% |
| Shortened, two routers paused | 1,065, 786, 1,397 | 0 | 1.1% |
| Shortened, 1% loss each way | 1,854, 1,038, 1,897 | 4 | 11% |
| Shortened, 120 ms to every router | 2,971, 2,024, 3,535 | 211 | 23% |
| `peak.toml` | 482, 349, - | 0 | 0 |
| `repair.toml`; `faults.toml` | 634; 480 | 0 | 0 |
| `swarm.toml`, whose p50 is 191 | -, 715, - | 0 | 0 |

At 120 ms a seek that gets no push takes 2.2 s, and cold seeks alone fill the routers. The slow seeks of `swarm.toml` are those of its first 300 ms, which wait for the
caches' first fill. Treating the first seek as hot did not change them. Its p99 was 515-537 at 7a66754; the cause of that difference was not isolated.

## On real processes

`bench scenarios/NAME.toml --seed N` on an idle 32-core machine, a5cbf8a (old) and 3b05a74 (new) alternately. The new commit also has the new fetcher, and the harness's paced BBR model, so the network differs too.

| Scenario, load | Commit | Seed | Count | p50 | p99 | Max | Playable p50 | Playable p99 | Over 2 s | Stalled % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| internet, cold | old | 201 | 1402 | 562 | 1336 | 2537 | 213 | 886 | 2 | 0.40 |
| | old | 202 | 1392 | 537 | 1295 | 2015 | 203 | 816 | 1 | 0.51 |
| | old | 203 | 1392 | 522 | 1117 | 2499 | 199 | 711 | 1 | 0.27 |
| | new | 201 | 1402 | 400 | 893 | 1047 | 203 | 690 | 0 | 0.30 |
| | new | 202 | 1392 | 381 | 811 | 1860 | 198 | 609 | 0 | 0.51 |
| | new | 203 | 1392 | 388 | 781 | 1059 | 195 | 577 | 0 | 0.36 |
| internet, connected premiere | old | 201 | 250 | 384 | 791 | 881 | 230 | 640 | 0 | 0.26 |
| | old | 202 | 250 | 264 | 777 | 886 | 180 | 435 | 0 | 0.15 |
| | old | 203 | 250 | 265 | 733 | 1010 | 183 | 588 | 0 | 0.29 |
| | new | 201 | 250 | 300 | 843 | 876 | 177 | 570 | 0 | 0.34 |
| | new | 202 | 250 | 252 | 520 | 561 | 171 | 438 | 0 | 0.62 |
| | new | 203 | 250 | 231 | 538 | 590 | 164 | 477 | 0 | 0.36 |
| internet, new viewers' premiere | old | 201 | 125 | 916 | 1737 | 2740 | 405 | 1464 | 1 | 0.32 |
| | old | 202 | 125 | 834 | 1233 | 1237 | 299 | 979 | 0 | 0.21 |
| | old | 203 | 125 | 775 | 1432 | 1526 | 305 | 845 | 0 | 0.50 |
| | new | 201 | 125 | 748 | 1246 | 1273 | 477 | 1093 | 0 | 0.57 |
| | new | 202 | 125 | 554 | 794 | 874 | 365 | 719 | 0 | 0.36 |
| | new | 203 | 125 | 554 | 946 | 1007 | 379 | 812 | 0 | 0.94 |
| split, seeks | new | 42 | 1186 | 272 | 640 | 1646 | 150 | 447 | 0 | 0.01 |
| split, premiere | new | 42 | 150 | 156 | 519 | 598 | 123 | 382 | 0 | 0.00 |
| swarm, premiere | new | 6 | 500 | 199 | 579 | 752 | 144 | 526 | 0 | 0.00 |
| peak, seeks | new | 2 | 1450 | 252 | 510 | 759 | 156 | 368 | 0 | 0.00 |
| peak, premiere | new | 2 | 375 | 163 | 630 | 650 | 123 | 342 | 0 | 0.00 |

| Run | Routers' share % | Duplicates % | Stalled % | Violations | CPU mean / peak % | Repair bytes | Departed bytes | Repairs | Repair p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| internet old 201 | 13.10 | 2.62 | 0.32 | P4: 3 | 45 / 94 | 258,167,473 | 258,167,473 | 162 | 6.96 |
| internet old 202 | 13.44 | 2.52 | 0.28 | P4: 1 | 43 / 98 | 305,865,679 | 305,865,679 | 193 | 8.83 |
| internet old 203 | 13.34 | 2.61 | 0.33 | P4: 1 | 44 / 99 | 166,546,694 | 166,546,694 | 109 | 4.64 |
| internet new 201 | 13.63 | 2.14 | 0.38 | none | 42 / 96 | 252,979,311 | 252,979,311 | 164 | 6.44 |
| internet new 202 | 14.37 | 2.01 | 0.53 | none | 42 / 94 | 292,242,251 | 292,242,251 | 188 | 8.45 |
| internet new 203 | 13.95 | 2.22 | 0.49 | none | 42 / 96 | 154,556,000 | 154,556,000 | 102 | 4.85 |
| split new | 27.05 | 4.18 | 0.00 | none | 15 / 35 | 1,391,974,118 (1.052 x departed) | 1,322,989,634 | 841 | 6.19 |
| swarm new | 1.25 | 3.71 | 0.00 | none | 33 / 86 | 12,385,512 | 12,385,512 | 6 | 1.69 |
| peak new | 19.08 | 4.68 | 0.00 | none | 31 / 71 | 373,187,221 | 373,187,221 | 241 | 6.20 |

- Worse than old in all three seeds: new viewers' playable p50 (+66 to +74), both premieres' stalls, the overall stall ratio, and the routers' share. Seed 201's connected p99 is worse too.
- The targets for cold seeks (320 / 600, playable 180 / 350) are missed.
- Peak CPU exceeds 90% in every internet run, old and new, so the machine adds latency.
- The host was contended during old 201 (287 s of vCPU wait, against 5-52 s in the other repeats), so that pair may overstate the gain.
