# The simulator's speed

## Problem

With the product's send scheduler in the simulator, a copied pack of 16 MiB cost 12 to 15 ms of CPU time. `lossy.toml` copies 290,000 packs and
`night.toml` about a million, so one seed took hours. The aim was a twentieth of that. **It was missed: the cost fell to a little over a third.**

All timings are from a machine whose cores were all busy, where two runs of one binary differ by up to 20%. Small gains were therefore measured with both
binaries on the same core at the same time. "Night" and "lossy" below are those files with 200 tabs, 80 titles, 150 s and 3 seeks a second that play for 3 s; one seed each.

## The limit

The profile is flat, and its largest entries are first reads of a connection's state. The network model, the engine and the multiplexer took 50%, the tabs' own
code 33%, Ed25519 9%, the allocator 6% and the routers 2%. About 1.4 of the night's 14 million signals are handshakes, orders, pings and timers. Even
if pack bytes cost nothing, the gain would therefore be at most tenfold, and such a model would no longer run the fetcher, the pacer or the household controller.

## What was kept

| Change | CPU time, alone | Report |
| --- | --- | --- |
| A process-wide cache of valid signatures, mimalloc with huge pages, and a counter of open channels | 0.65 (night), 0.71 (600 tabs) | identical |
| The multiplexer no longer scans all connections and priorities for each frame | 0.98 | |
| `--large-units`: a copy's requests are up to 8 times as long | 0.72 (night and lossy) | below |
| A build with profile-guided optimization, LTO and the processor's own instructions, against one with none of them | 0.85 | identical |

| | Seeks, p50 / p99 in ms | Stalled | Repair, p50 / p99 in s | Copied over departed bytes |
| --- | --- | --- | --- | --- |
| Night | 410 / 1,035 | 0.04% | 20.7 / 60.0 | 1.00 |
| With large units | 418 / 837 | 0.06% | 20.5 / 59.7 | 1.00 |
| With trains | 437 / 1,216 | 0.20% | 22.0 / 60.6 | 1.01 |
| Lossy | 997 / 1,924 | 1.67% | 34.0 / 107 | 1.00 |
| With large units | 990 / 2,047 | 1.63% | 35.0 / 106 | 1.03 |
| With trains | 1,135 / 2,515 | 3.05% | 44.2 / 163 | 1.05 |

No run lost a chunk. A p99 here is the fifth slowest of about 450 seeks. While repair was limited by a few slow downlinks, large units were pessimistic: p50 76 s instead of 65.
They are not the product's default, because the length of a request bounds the queue that a filling tab causes in its household
([household-yield.md](household-yield.md)).

## What failed

**Trains.** The multiplexer released up to 100 ms of one repair message as a single frame. The flow was computed ahead of time, and its frames entered both modem
queues lazily, while more urgent bytes postponed the rest of the train. Signals fell from 14.0 to 9.2 million, but CPU time did not: 45 to 50 s against 43.
Nearly all requests are 64 KiB, so a train has only four frames, and the signals that it removes were the cheap ones, whose host was already in the cache. With large units, trains gave
27 s against 31. They also replace the alternation between connections by bursts. A first version let each train enter the uplink at its congestion window's pace,
and seeks were 23 to 32% too slow; at the pacer's pace, they are as in the table. The code was not kept.

**Prefetching.** Reading the connection state of the next 32 signals in a tight loop moved the cache misses there, and gained 3%.

**Fewer hosts per cache.** I expected a cluster that fits in the cache to run several times faster. A signal took 2.1 µs with 25 tabs, and 3.0 with 600.

## Threads

With 8 threads on 1,000 tabs, the two threads of the routers were busy for 6 s and the others for 16, so I gave the routers one thread. It then was the busiest, with 14 s against 11, and
the run took 31 s on free cores, an efficiency of under a half. The likely cause is that routers work in bursts at their ticks, during which the other threads wait. They have one thread in four again.

Hosts now move from the busiest thread to the idlest after every 50,000 signals per thread, which no result depends on, and threads persist instead of starting every 2 virtual
seconds. The seven threads of the tabs were equally busy to the second. The gain in wall time of these two changes is not measured, because no cores were free for the comparison.

At 40,000 tabs, the routers' code was 1.4% of the profile while repair ramped up, no function of it exceeded 0.3%, and the process had 23 GB.
