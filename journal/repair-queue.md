# One repair queue with bounded sources

## Problem

At f7a573d, `lossy.toml` (0.3% loss, 75 ms, no fault) lost 143,222 of 2.9 million chunks. A slow archive, four lost packs on nine
tabs, and a router split each collapsed repair too. The causes were common: nothing limited the copies from one source, a copy's
duration was taken as a measure of the destination's downlink, and a timeout discarded all bytes.

All figures are simulated. They were taken while the fetcher and the network model also changed, so only rows of one table compare.

## Options for bounding a source

| Design | Objection |
| --- | --- |
| The source refuses readers | The destination's slot waits, and the order of risk is lost. Not built |
| The source's gateway coordinates the pack | A pack has two sources. Not built |
| **Coordinators publish their transfers, and each takes 1/n of the free ones per tick** | Four more directory updates per copy; the bound is soft |

With that bound, a 15 Mbit/s archive refills tabs at 87 to 90% of its uplink under 3 or 12 coordinators. The gateway's own queue
went away: a rejection costs one message, and the backlog stays where it is ordered.

## Lossy paths

400 tabs of `lossy.toml`. The second row also has a newer network model and other seeds.

| Version | Seconds | Lost | Packs that lost their last replica | Under-replicated at the end | Repair p99 |
| --- | --- | --- | --- | --- | --- |
| Queue, leases, up to 32 copies per tab | 900 | 0 | 17 | 3 | 116 s |
| Last replicas open parallel channels at once; seeds 102-104 | 600 | 0 | 1 each | 0 | 60, 77, 44 s |

I expected destinations to run out of channels, and lowered their count at 52. That changed nothing: they used about 22. The sources
were saturated instead, and so refused parallel channels even to a last replica, which had priority. By itself, exempting last
replicas cut the packs with one replica from 34 and 17 to 14 and 0, at 45 and 60 s of a run with 200 tabs. Leaving out a holder
under half as fast as another gained nothing there, and was dropped.

With 150 tabs and an archive for 600 s, nothing is lost at 1% loss or at 200 ms, but repair no longer keeps up: its p99 is 340 and
408 s, and 7 and 13% of the packs lack a replica at the end. At a85dc7c, 900 s on seed 611 also lost nothing, with p99s of 258 and 315 s;
41 and 183 of 252 seeks took over 2 s.

## Overload

`churn-burst.toml` closes 47% of the tabs in 5 minutes. Repair then runs at about 410 to 580 copies per 20 s without collapsing.
Without an archive 11% of the chunks are lost, and with one none. The backlog had not drained 15 minutes later, because the
last replicas that remained were on 10 Mbit/s tabs. [repair-overload.md](repair-overload.md) continues from there.

Third replicas first timed out behind last replicas: 848 by the end of the burst. Not counting that time, and treating a fetch's
timeout as a pause, left 16, in a run that also had an archive.

## Reconstruction

Helpers used to add up a share of the rows for one pack. Each now decodes one block range of every lost pack. That needs a channel per
row and helper, but reads the stripe once, survives the loss of a row, and makes one helper a special case instead of a second design.

| Four lost packs of 1 GB on 30 Mbit/s tabs | Restored after | Failed copies |
| --- | --- | --- |
| Rows before third replicas | 108 s | 22 |
| Rows at the same priority, each from a random holder | 105 s, once over 120 | 0 to 3 |
| From the holder with the most uplink per row in progress | 92 s | 1 |
| **And two rows per source at a time** | 89 s | 0 |

Equal priority was wrong in a larger cluster. When 10% of 300 tabs closed, 26 packs were reconstructed in 660 s, against 57 at f7a573d.
Rows now get the priority of last replicas after 10 s, unless there are fewer tabs than rows: 81 in 450 s.

A sweep found two lost packs of one stripe whose holders stalled. Each reconstruction waited for the other's row. Rows of holders on
probation are now read only if the others do not suffice.

Sweep seed 910085 makes 10 of 22 tabs dishonest at one instant. A pack then has only such holders with a probability of 8%, and a stripe of 14 packs
loses more than its two parity packs about one time in eleven, before repair can act. In three builds every lost chunk was beyond parity. One way to lose a
recoverable chunk remained in the code: a decoding that reads rows on probation keeps its helpers until its lease ends, and a few hopeless stripes could take
all helpers of a small gateway. A gateway now runs one such decoding at a time, on one tab.

## Split routers

| `split.toml`, seed 42, cumulative | Repair over departed bytes | Repair p99 | Seeks over 2 s |
| --- | --- | --- | --- |
| Tabs of a router that is alive through tabs stay counted | 1.50 | 76 s | 7 |
| Of two equal halves, the one with the first router has the majority | 1.09 | 6 s | 1 |
| A peer whose two routers become degraded dials the other side at once | 1.09 | 6 s | 0 |

## What did not happen

The code did not shrink. Before the archive tier, `storage` had 5,970 lines and 91 constants, against 5,340 and 115. With it there were 6,859.

A second pass gave each tab its own orders, auditor, measurement, inventory and evidence requests, in place of a `Gateway` that 12 files extended. That
removed three tables of the gateway, one of two eviction mechanisms, and the copies of manifests to archives, which follow the catalog log. `storage` still has
about 6,700 lines, and its tunables 300 more in `storage_config.rs`. I found nothing else that could go without a feature.

## The full lossy scenario

One run at 451b9e0, seed 501, which took about half an hour on 6 threads of a busy machine: 0 of 2,928,192 chunks lost (143,000 at f7a573d), 526 reconstructed, repair p50 16 s and
p99 55.7 s, 1.005 times the departed bytes. Seeks had a p50 of 980 ms and a p99 of 1,702; 10 of 4,742 took over 2 s, so the run breaks P4. Duplicates were 8.5% and the routers' share 24%.

Seeds 601 to 603 with the code of 596a3ed and `--large-units`, 35 CPU-minutes each, lost nothing and left nothing under-replicated. Repair p99 was 59, 73 and 53 s at 1.03 times
the departed bytes, which then omitted unfinished transfers. 28, 22 and 16 seeks took over 2 s, so all three break P4.
