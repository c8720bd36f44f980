# Archives as a storage tier

## Problem

When 60% of the tabs closed at f7a573d, playback stalled throughout and every upload failed, although an archive had every pack. The
tabs kept whatever chance had left them. All figures here are simulated.

## What the tabs should keep

An archive of 250 Mbit/s refills 5% of `night.toml`'s catalog in one tab lifetime, and single replicas vanish in that time. One copy
of everything therefore cannot be sustained, but two copies of the most watched half can.

| Design | Objection |
| --- | --- |
| Plan a replica count for every pack from the total quota | Space that is planned for packs that the archive cannot yet send stays empty. Not built |
| Demand per pack | A pack is requested about once in ten hours. Not built |
| Demand per title | Every change needs the title's revision decoded on every router. Not built |
| **Demand per 128 serials orders the queue, and a waiting copy evicts a replica of half its value** | Concurrent uploads share groups |

## Steps

The first version made 534 copies where 256 were needed, because evicted space was refilled with packs of the same value. Refusing
those for 30 s left about 280.

| `exodus-small.toml`, seed 202 | Seek p99, maximum | Playable p99 | Repair through routers |
| --- | --- | --- | --- |
| Demand order, eviction, and copies paired by NAT | 1,619, 2,839 ms | 1,091 ms | 10% |
| Archives also serve packs whose holders sum to under 24 Mbit/s; archived copies wait longer for a fast, connectable tab | 1,090, 1,317 ms | 761 ms | 5% |

The changes of the second row were measured only together.

| `night-small.toml` | Seek p99, maximum | Playable p99 | Archives' share | Archives busy | Late upload per tab |
| --- | --- | --- | --- | --- | --- |
| Full, seed 211 | 1,248, 2,220 ms | 768 ms | 8.0% | 91% | 9.1 GB/h |
| Full, seed 212 | 1,218, 4,508 ms | 939 ms | 9.4% | 91% | 8.6 GB/h |
| Full, seed 213 | 1,192, 1,516 ms | 820 ms | 6.6% | 93% | 8.1 GB/h |
| Demand, two archives, seed 211 | 1,091, 1,413 ms | 599 ms | 13.2% | 65% | 2.5 GB/h |

No run lost a chunk, failed an upload or had an unreachable seek. The goals of 700 ms, 400 ms and 2 GB/h were missed.

## Regions

Coordinators prefer a gateway whose round trip differs by 30 ms from that of every holder's gateway. With the same preference in the
preload, which dominates so short a run, the p99 of `world.toml`'s cold seeks fell from 2,013 to 1,615 ms on seed 401, and repair p99
rose from 11 to 13 s.

## Who serves a slow seek

The small scenarios divide the archive's uplink by four but keep the segments, so a segment of 1.8 MB alone takes 230 ms. That misled me:
much of their tail is an effect of scale. Adding the archive to a seek whose holders have under 80 Mbit/s, together with
[placement by uplink](repair-overload.md), only took `exodus-small.toml` from 1,123 to 996 ms. The next table has that scenario for 900 s with
the full 250 Mbit/s, 2 seeks per second and half the bytes.

| Sources of the seek | Seeks | p50 | p99 | Playable p99 |
| --- | --- | --- | --- | --- |
| All | 1,835 | 319 ms | 687 ms | 459 ms |
| Three tabs | 883 | 320 | 674 | 435 |
| Two tabs | 371 | 328 | 765 | 388 |
| Two slow tabs and the archive | 284 | 317 | 732 | 461 |
| The archive alone | 77 | 350 | 749 | 508 |
| None that the viewer can connect to | 55 | 310 | 547 | 459 |

The kind of holder then hardly matters. 3% of the seeks have no connectable source, and routers relay those as fast as the others. Four of
the 16 slowest seeks waited 270 to 400 ms for their first block while the archive was refilling.

Eviction may take a pack's fastest holder. I left that: the freed space goes to a pack that is watched at least twice as much, and an order by
uplink would differ between two routers' views, which the secret order exists to prevent.

## The full exodus

Full size showed what the small scenarios did not. All runs are `exodus.toml --large-units --seed 621`; none lost a chunk or had a seek over 2 s.

| Cumulative | Seek p99 | Playable p99 | Repair through routers | Failed copies by 900 s | Uploads saved after |
| --- | --- | --- | --- | --- | --- |
| 596a3ed | 849 ms | 559 ms | 39.6 GB | 1,292 | one never |
| The archive joins the seeks of all packs with under three replicas; archived packs are not relayed while space is short | 781 ms | 544 ms | 12.6 GB | 1,125 | 350 s |
| Their single replicas are not urgent then; uploads evict although relay-only tabs have space | 766 ms | 521 ms | 2.6 GB | 30 | 150 s |

## Eviction without a scan

| Design | Cost per coordinator |
| --- | --- |
| Read the pack table each second | 4 million entries at Navalia's size |
| Index the replicas by value | An update for every copy, by day too. Not built |
| **Read random partitions until 8,192 packs are found** | Independent of the catalog, and exact for small ones |

The third replica of an unarchived pack is now a candidate of the same function, with a value that only a last replica exceeds.

## Demand

A model of `night-demand.toml` at the level of groups, without wire overhead or returning tabs, chose the cutoff.

| Rule, cumulative | Archives' share | Upload per tab | Refills |
| --- | --- | --- | --- |
| Two replicas, for 80% of the demand, 2 levels per doubling | 17.5% | 1.98 GB/h | 28 GB/h |
| 78%, 4 levels per doubling | 19.3% | 1.79 GB/h | 19 GB/h |
| **A refill needs one level more than staying does** | 20.8% | 1.67 GB/h | 4 GB/h |

With the second rule, and without the third replicas that the most watched packs had, `night-small.toml` on seed 211 went from 2.5 to 1.82 GB/h,
and its archives' share from 13 to 18%. With the third, seed 651 had 1.42 GB/h and 19%. That run broke P2: the archives held every pack, but three
reads timed out behind their own reader's other reads when about 20 downloads shared 62 Mbit/s. A bulk fetch now waits while its holders deliver the others.
The premiere of that seed still stalls for 1.5% of its time.

## Real processes

`bench scenarios/night-bench.toml --seed 641 --archive-bucket s3://films/night`, a debug build on 8 cores with both archives on one SeaweedFS
server, broke no promise. 107 packs were on no tab at once, archives had 9% of the viewers' bytes, all uploads were saved, and the slowest of 343
seeks took 1,129 ms.

Against the S3 server of `crates/apps/cli/tests/archive.rs`, seeks of 1.1 to 2.3 MB made at most 2 requests for at most 1.01 times their bytes.
Those packs have 4 MiB; the tree of a 16 MiB pack would make it 1.06.

## Still open

- Parity packs of archived titles get the demand of their group, though no viewer reads them.
- A group that spans two titles gives both the demand of their sum.
