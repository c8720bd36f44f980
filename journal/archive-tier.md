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

No run lost a chunk, failed an upload or had an unreachable seek. The goals of 700 ms, 400 ms and 2 GB/h are missed. `night.toml`
itself would take many hours, and was not run.

## Regions

Coordinators prefer a gateway whose round trip differs by 30 ms from that of every holder's gateway. With the same preference in the
preload, which dominates so short a run, the p99 of `world.toml`'s cold seeks fell from 2,013 to 1,615 ms on seed 401, and repair p99
rose from 11 to 13 s.

## Still open

- Eviction takes the last holder in the secret order, which may be the fastest one.
- Nothing moves a replica only to give a slow pair a fast holder.
- Parity packs of archived titles get the demand of their group, though no viewer reads them.
