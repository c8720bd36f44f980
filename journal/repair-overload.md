# Repair under six times the churn

## Problem

`churn-burst.toml` closes 47% of 120 tabs in 5 minutes. At a5cbf8a it lost 11% of the chunks without an archive, and 421 packs still had one replica
14 minutes later. All figures here are simulated.

## Roofline

The replicas have 507 GB, so the burst removes about 1,270 MB/s. All uplinks together carry about 550 MB/s, and downlinks and quota (75% used) are not the limit.
An ideal system must therefore lose data. A pack-level model replayed the same departures, with each source sending one pack at a time at 90% of its uplink, last replicas first.

| Placement in the model | Lost packs of 10,404 | With one replica at 800 s | At 1,200 s |
| --- | --- | --- | --- |
| Even filling, as at a5cbf8a | 664 | 389 | 138 |
| Filling in proportion to the uplink | 582 (5.6%) | 0 | 0 |

Parity covers 3%, so only an archive prevents the loss. I had expected unrecoverable packs or a lack of space to block the queue, and neither did. The backlog was on
10 Mbit/s tabs, which need an hour to send a full store.

## Steps

| Seed 12, cumulative | Lost packs at 400 s | At 1,200 s | With one replica at 1,200 s |
| --- | --- | --- | --- |
| a5cbf8a | 871 | 1,153 | 421 |
| Filling by uplink, and four times the queue advance for packs with a slow holder (measured together) | 852 | 986 | 40 |
| One copy per 10 Mbit/s of a source instead of 4 | 718 | not run | not run |

With 1,100 copies in progress each took 40 s, in which a tenth of the destinations departed. With 500, about 7% more copies finished.

## A regression on the way

Filling by uplink alone left all free space behind the slowest downlinks, and ordinary repair took three times as long. The burst hid that, because its
new tabs are empty. A term that grows with the inverse of a tab's free share keeps some space on every tab.

| 200 tabs of `night.toml` for 60 s, without loads | Repair p50 | p99 |
| --- | --- | --- |
| Even filling | 22 s | 62 s |
| By uplink | 65 s | 137 s |
| With a headroom weight of 0.05 | 32 s | 116 s |
| **With 0.2** | 21 s | 68 s |

A fixed limit of one copy per 10 Mbit/s raised the p99 of 200 tabs of `lossy.toml` from 118 to 153 s, so that limit applies only while copies fill the uplink.

With all of these changes, 853 packs (8.2%) are lost, and 204 others lack a replica at 1,260 s. Copies per minute peak at 1,761 and stay
above 80% of that until 540 s. Until 1,020 s they are at 64 to 84%, probably because the fast tabs have then sent their share.

## With unfinished copies counted

`sim scenarios/lossy.toml --large-units` at 2205969, on fresh seeds. A full run takes about 5 minutes on 10 idle cores. No run lost a chunk or ended with a pack under-replicated.

| Run | Repair p99, s | Copied / departed bytes | Stalled | Seeks over 2 s |
| --- | --- | --- | --- | --- |
| Seeds 701, 702, 703 | 52, 59, 54 | 1.03 | 0.08-0.09% | 19, 18 and 16 of about 4,860 |
| 150 tabs, 60 titles, an archive, 900 s, seed 711; 1% loss | 104 | 1.06 | 1.2% | 13 of 254 |
| The same with 0.3% loss and 200 ms | 125 | 1.07 | 10.4% | 169 of 254 |

So seeks break before repair does.
