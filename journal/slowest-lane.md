# The tail of a premiere's seeks: the slowest lane, and the first scene

All figures are simulated unless they say otherwise, and times are in ms. Runs ended 2 s after their measured period.

| Name | Scenario |
| --- | --- |
| Short | `internet.toml` with the premiere at 10 s, the pause at 14 s, and an end at 22 s |
| Population | Two routers of `population-silent-faults.toml` at their own rate, with 1,600 tabs, 1,950 viewers in 8 s and no fault |
| Gigabit | One router of `premiere-30k.toml` at its own rate, with 900 tabs, 650 viewers in 4 s and no fault |
| Twentieth | `premiere-30k.toml` with 2,000 tabs, 1,500 viewers and one router of 150 Mbit/s in each region |
| Swarm | `swarm.toml` with its 500 viewers in 2 s, and 6 s of playback |

## Who the slowest 1% were

Traces of each request and slice of the slowest seeks showed four groups.

1. **One lane was slow while eleven were idle.** Nearly all were on the lossy link. A lost packet ends one channel's slow start, so its four units took 700 to 1,000 ms and the others' 300 to 450. No other cache had those
   units, and a busy router refused the copy. [Caches that hold the whole scene](crowd-caches.md) cure that, but they needed 20 seeks a second at one router, and half a second of its uplink for twelve copies. `internet.toml` has neither.
2. **New viewers never used such caches for a late unit.** Channels that start with a pushed block shared one request ID, by which the planner told paths apart. Fixing that alone lowered the twentieth's p99 from 1,421 to 1,319 (one seed).
3. **The premiere's first 0.4 s**, which are 4% of its seeks. The scene passed through each level of the lanes' trees while the router was idle.
4. **On 140 machines, 52 of the slowest 100 connected viewers** started in the second in which the routers dropped the silent leader. Those without UDP waited 700 to 1,200 ms for a push, beside a reported seek backlog of at most 54 ms. The likely cause
   is the `Welcome` that then went to every session, which has since become a short update.

## Design

- **From four seeks a second on, the caches copy a scene from each other.** The router names the other lanes' first caches to the first cache of each lane, and the rest copy from their parents. That takes none of its blocks, so the limit on its uplink is gone.
- **A copy yields to the fills for playback, and the cache reports its end.** Only then does a reply call the lane complete.
- **A router sends a waiting audience's first scene directly to as many caches as it can** in half of the time that a level of the tree takes.
- **A seek with fewer units than complete lanes reads single blocks**, so that each channel needs one flight.

Each change by itself, on seeds that no choice used. Cells are p50 / p90 / p99 of the pooled seeks.

| Change | Runs | Viewers | Without | With |
| --- | --- | --- | --- | --- |
| Copies | Short, seeds 11 to 14 | Connected | 261 / 420 / 605 | 245 / 400 / 519 |
| | | New | 643 / 846 / 1,054 | 601 / 777 / 905 |
| | | Cold | 383 / 552 / 708 | 382 / 560 / 705 |
| | Twentieth, seed 11 | Connected | 347 / 863 / 1,503 | 294 / 608 / 982 |
| | | New | 890 / 1,475 / 2,261 | 732 / 1,100 / 1,427 |
| Direct fills | Population, seeds 11 to 13 | Connected | 164 / 345 / 557 | 163 / 339 / 469 |
| | | New | 281 / 532 / 806 | 276 / 536 / 832 |
| | Gigabit, seeds 11 to 13 | Connected | 238 / 464 / 612 | 237 / 455 / 604 |
| | | New | 465 / 754 / 1,039 | 492 / 764 / 1,091 |
| Single blocks | Population, seeds 11 to 13 | Connected | 180 / 344 / 490 | 163 / 339 / 469 |

The connected and the new viewers' p99 fell in each of the four short runs, and the cold one rose in three, by 9 to 99 ms. Direct fills lowered the median of the first 0.4 s in all six runs, by 32 to 120 ms. They changed nothing in
three short runs, whose routers are too slow for them. **At full size, routers had the uplink for the earlier copies**, so the twentieth overstates the gain there.

### Cost

- Each cache downloads a scene that it may serve to few viewers, and a router forwards up to 132 more handshakes per title.
- Swarm's tabs are nearly saturated. Over seeds 6 to 13 it stalls for 0.32% with copies and 0.14% without, at worst 0.73 and 0.44%, and routers send 1.8% of its bytes instead of 1.4%. That was not traced.
- With direct fills, new viewers' p99 was 26 and 52 ms higher. That is within the spread of these runs, but it may be a cost.

## What failed

| Option | Result |
| --- | --- |
| Copies from the router, counting only the lanes that it fills for its region, up to 1 s of its uplink | The same gain, but three overload tests stalled for 9 to 33%. With 500 ms, routers of 7 Mbit/s still failed one |
| Copies between lanes at the priority of playback's fills | Swarm stalled for 12%. I had blamed the router, but a copy takes a second of each inner cache's uplink |
| Predicting the end of a copy that yields | Swarm stalled for 1 to 2%, and its median rose from 210 to up to 313. Viewers requested the missing units as seeks |
| Ordering the copy at every ancestor of a cache, as the cure for that | No change, because swarm's trees have two levels. It stayed, because a deeper cache would otherwise make its parent fetch as urgently as playback |
| Direct fills for a whole level's time | The short runs' first 0.4 s became 20 to 50 ms slower |
| Choosing a cache by its queue plus eight round trips | Connected viewers' p99 fell from 527 to 508 in the short runs. New viewers' rose from 1,001 to 1,120 in a slice of the population, and from 1,343 to 1,375 in the twentieth |
| No copy from a router whose reported backlog would refuse it, and the probe timeout of tail losses for caches too | No gain in four short runs, nor for the timeout alone in three of a slice of the population |
| Other lanes take over a late unit at once, without holding it | 657 to 638 for connected viewers in one seed, and a fill from the router for each |
| A lane for each block of a new viewer's short seek, so that it needs no request | p50 571 to 570, and p99 966 to 958 |

## What remains

- In `premiere-30k.toml` the slowest 1% are the failed region's mobile viewers. They take 440 ms to be located, and then nine round trips of 80 to 100 ms to caches of another region, which is about 1,250 ms without any loss.
  Nearer caches would save about 240 ms by calculation, but a router cannot tell a distant viewer from one with a slow last mile.
- A lane that is not complete keeps its units until 300 ms after the seek's deadline, which a busy router sets to over 1 s. A new cache that waits for its fill can then still make a seek late.
