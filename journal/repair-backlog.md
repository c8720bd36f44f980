# Where the uplinks go in a mass closure

## Problem

`churn-burst.toml` lost 9.1% of its chunks, against 5.6% for an ideal scheduler and a goal of 6.5%. [Earlier attempts](bugs/closure-leaves-packs-unreadable.md)
changed the order of the queue and gained little. This time I counted the bytes first. All figures are simulated with `--large-units` on seed 12, which has 10,404 packs.
A change of one Mbit/s in the routers' uplinks moves the result by up to 40 packs, so single runs show only large effects.

## Measurement

The stores' history gives each copy and departure, and the tabs' counters give the bytes. A pack-level model replayed the same placement and departures.

| Suspect | Finding | Packs |
| --- | --- | --- |
| Idle uplinks | Tabs that hold old replicas queue payload at 86 to 96% of their link rates from the burst's second minute on. The headers alone take 6% | 18 per percent, in the model |
| Detection of departures | The model loses the same without any delay | Under 10 |
| Slots, and the routers' limits | Sources stay saturated, and 3 copies failed in 460 s | None found |
| The order of third replicas | Seven orders in the model, one of which knew which tabs would stay | 40 between them, about its noise |
| **Decodings** | They displaced 9 GB of copies by the end of the burst, at the priority of last replicas. Nearly all failed, because further rows were lost meanwhile | 60 by the end of the burst |
| **Duplicate requests** | A last replica opened up to six channels to a saturated source. Their requests then timed out and were repeated, which took 7% of the bytes | About 30 by then |
| **Destinations** | The even sum of uplinks sent copies to slow tabs and to full ones, while new tabs of 100 Mbit/s sent at under half of their rate | About 70 in all |
| Unfinished copies | About six copies share each source, and a departure wastes those of its last replicas | About 100, in the model |

## Changes

1. A stripe is not decoded while one of its rows is a last replica whose holder is busy with last replicas. Copying that row costs the same read.
2. A slow copy asks its source before each new channel, and the source says whether urgent copies already fill its uplink ([parallel-channels.md](parallel-channels.md)).
3. For a last replica, and while over eight replicas per tab are missing, placement prefers the tabs that could send all of their packs soonest.

| Cumulative | Packs lost when the burst ends | Chunks lost at the end, % |
| --- | --- | --- |
| Before | 711 | 9.1 |
| No decoding at all, as a bound for change 1 | 651 | Not run |
| Changes 1 and 2 | 636, 667 | 7.5, 8.3 |
| **All three** | Not recorded | 6.8, 7.4, 7.2 and 7.1 |

On the fresh seeds 6101 to 6103 the loss fell from 5.9, 0.95 and 3.9% to 4.2, 0.64 and 3.0%. In 300 s of `lossy.toml` with 150 tabs, repair's p99 was 70 s against 67.

## What failed

| Attempt | Result |
| --- | --- |
| A source sends its copies in the order of their first reads | 6.6, 7.3, 7.5 and 7.6% with several placements, against 7.1% without. The first figure fooled me. Without large units, 610 against 623 packs when the burst ends |
| Two or three copies per source, or one last replica at a time | 601 and 624 packs when the burst ends, against 598. The uplinks idle 2 to 3% more, which cancels the gain |
| Reading only from the faster of two holders, or ranking by the sum of their uplinks | 657 and 665 packs, against 623 |
| Parity packs after data packs | 611 to 632 packs, against 616 and 651 |
| The new placement for the initial catalog too | No gain in the model, and two to three times as many packs without a fast holder, which seeks need |

Two tests found older faults under the new timing. A copy that left a slow tab counted as a failure of its damaged sources, so each such pack waited for a block repair of its own.
And playback of a hot pack waited for 2 s when one router refused it and the other had no holder.

## What stands in the way

The goal is missed by 0.6 points. The system now loses about 740 packs. The model loses 680 if copies share a source equally, and 550 if a source sends one at a time without a pause.
So most of the rest is unfinished copies, and a source must finish them in turn while its uplink stays full. In a trace of ordered sending, the first copy got only about half of the uplink,
and the others filled the rest. The likely cause is that its reader keeps only one or two requests outstanding, while the waiting copies' requests occupy their tabs' windows.
The next design would let a source tell a reader to wait, so that it withdraws its requests.
