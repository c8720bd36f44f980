# A premiere without an announcement

## Problem

On `internet.toml` a premiere seek paid a handshake and five rounds of Chromium's slow start. Pushed seeks also kept the routers busy, so viewers
without UDP stalled for about as long as they played.

All figures are simulated, in ms. "Shortened" is `internet.toml` with 30 s of cold seeks, the premiere at 8 s with 14 s of playback, and the pause
at 12 s. A third of its cold seeks fall in the burst. Pairs of figures are seeds 32 and 33. A p99 of 125 or 250 seeks varies by 100 ms or more.

## What was kept

Each row compares one change with its absence, in the shortened scenario.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Sessions that wait at a title's opening get lanes, and caches connect to their parents | Connected p50 | 600, 646 | 386, 396 |
| | Connected p99 | 1,014, 956 | 849, 779 |
| Each lane carries one unit of the opening in advance | Connected p50 | 382, 394 | 269, 318 |
| | `swarm.toml` p50 | 259 | 190 |
| | Duplicate bytes | 2.1, 2.5% | 3.8, 4.2% |
| Short buffers outrank full ones, which no longer count as a router's backlog | Cold viewers' stalls | 3.3, 4.3% | 0.25, 0.36% |
| | Cold p99 | 991, 990 | 1,323, 1,351 |
| A viewer with an unmeasured NAT gets caches with open NATs (measured with the row on lanes' units) | Unconnected p99 | 1,558, 1,714 | 1,337, 1,465 |
| Cold pushes yield during a burst (measured with a cap of 30% that was not kept) | Unconnected playable p99 | 1,001, 1,381 | 803, 945 |
| Tabs pace fills for playback (seed 32) | Cold p99 | 1,365 | 1,200 |
| A cache with a connected parent does not race the router | `swarm.toml` p99 | 726, 628 | 681, 610 |

Two more were not measured alone. A seek whose channels are overdue is no longer refused as having another path: the unconnected p99 fell from
3,143 to 1,200. A late unit goes to the router, at half the deadline, and not to another lane, which needed 400 ms to fetch it: the p99 of
`swarm.toml` fell from 804 to 726.

The unit per lane is 384 KiB that a waiting viewer discards, once. It is 3% of a 20 s play and nothing beside a film.

## What was dropped

| Option | Result |
| --- | --- |
| Two units per lane | `swarm.toml` p50 187 against 191, for twice the waste |
| A priority of its own for short buffers, below seeks' hedges | Cold p99 1,040, but they starve again: 2.4 and 3.6% stalled |
| Pushing 20% to viewers with open lanes | 10-20 ms of playable p50 |
| Treating a waiting audience's first seek as hot | `swarm.toml` p99 660 and 651, against 681 and 610 |
| Preferring open NATs for all caches | No gain, and traces showed caches of 10 Mbit/s |
| Loading caches to 20% instead of 35% | No gain |
| A receive window of 6 MB/s for unmeasured downlinks | `peak.toml` p50 280 and 197 against 178 and 133, and no consistent gain at p99 |

## Result

Whole scenarios at 7a66754, seeds 51 to 53, which no choice above used. In brackets is f7a573d's seek path.

| Load | p50 | p99 | Playable p99 |
| --- | --- | --- | --- |
| `swarm.toml` | 191-192 (444-447) | 515-537 (517-552) | 371-486 |
| `peak.toml`, premiere | 127-132 (264-272) | 463-514 (450-541) | 350-383 |
| `peak.toml`, cold | 286-292 (298-311) | 651-703 (618-651) | 337-347 |
| `internet.toml`, connected | 254-277 | 694-870 | 457-609 |
| `internet.toml`, unconnected | 768-796 | 1,200-2,124 | 675-1,264 |
| `world.toml`, connected | 257-266 | 795-982 | 450-687 |
| `world.toml`, unconnected | 869-904 | 1,378-1,447 | 1,160-1,327 |

The slowest connected seeks are the first ones, which wait for the fill, and those in which one lane is about 400 ms late, which is SCTP's
shortest timeout. An unconnected viewer's first channel opens after 440 ms, and the routers have no room for more than the start of its segment.
Seed 51 of `internet.toml` has four seeks over 2 s, three of them by viewers without UDP. With every viewer unconnected, the shortened scenario
stalls 1.7-2.4%, and with 35% symmetric NATs 0.9-1.5%.

One run of an eighth of `navalia-internet.toml` (5,000 tabs, 1,875 premiere viewers, 4 routers of 375 Mbit/s, a small catalog, 12 s of playback) gave
253 and 1,390 ms for connected viewers, and 615 and 1,166 for unconnected ones. Their playable p99 was 482 and 520 ms. No seek took 2 s, 0.12% stalled,
and routers sent 6.6%.

`bench scenarios/internet.toml` on an idle machine, seeds 101 to 103, at babff17, which lacks the unit per lane: connected viewers had a p50 of
305-345 ms (648-700) and a p99 of 909-962 (1,029-1,344). Unconnected ones had 809-837 (865-882) and 1,457-1,826 (3,200-5,087). Stalls were
0.4-1.7% (4.1-9.2%).

## Connected peers as caches

A request listed the peers that a viewer had a channel to together with those that it avoided, and routers assigned neither as its caches. That mattered little
until viewers opened channels to measure their NAT and read 30 s ahead. In the browser test of sharing, with 11 tabs, a viewer then had 9 channels. The router
filled 7 of 12 lanes, gave up, and sent the hot scene to its holders. My first guess, that the scene cache left nothing for the lanes, was wrong: playing on after each
seek failed in 3 of 3 runs. The request now has two lists, and only failed peers are left out. The effect on a large premiere was not measured alone.
