# Bounded steps for repair on the core thread

## Problem

With Navalia's 4 million packs on two routers, a step of the core thread had taken 254 ms, and a router 2.3 GiB ([core-thread-cost.md](core-thread-cost.md#the-full-directory)).
The guess was the snapshot for another router. That benchmark had no archive, although a production cluster has two, each with every pack.

## Measurement

`full_index` now starts archives, restarts one, and prints each step over 10 ms with its end. Matching those with the samples of `perf record --clockid monotonic` names their functions.
All runs had eight cores for the routers, 6,667 tabs and the viewers together, and a build without LTO, so the times are pessimistic. Each configuration ran once.

| Old step | Longest | Cause |
| --- | --- | --- |
| A tab registers | 1,040 ms | After a restart of all routers, each pack got a task when its first holder arrived. The hash table of 2 million tasks doubled, mostly in page faults |
| A tick | 7,276 ms | Thousands of detached tabs expired together, and all of their packs were evaluated |
| A router connects | 97 ms | The snapshot. So the guess named one of the smallest causes |
| A tick with many absent packs | 138 ms | Up to 248 linear systems for each of 32 stripes |
| With two archives | 20,646 ms | Not profiled. Each registration, silence or departure of an archive updated and evaluated 4 million packs |

Each stall made tabs fail over, which caused further stalls. The old routers never finished registering, with or without archives, and grew to 3.0 GiB.

## Options

| Design | Verdict |
| --- | --- |
| Repair on its own thread | Not built. Seeks read the directory, so it would need a copy or a lock, and repair itself would still stall for seconds |
| A limit on the number of tasks | Not built. Tasks that cannot start would keep others out, and the order of last replicas would hold only within the limit |
| **Record a node's change, and process its packs in slices** | Chosen. A lookup derives the pack's health from its holders meanwhile, so seeks and the deletion gate never see an old state. Only totals and tasks lag |

## Changes

- Inventories and the changed packs are trees of 64-bit masks. An archive's takes under 2 MB, and is sent as masks instead of 4 million updates.
- A slice has a budget of about 1 to 3 ms. It serves changed packs, then scans. Snapshots are sent a few tabs at a time, between the current updates.
- The pause after a slice is eight times the inputs' delay, within 2 to 100 ms.
- A router creates no task for a saved pack until it first coordinates, and the tasks are in 509 tables.
- A gateway starts 256 copies per tick. After an archive's restart 2,000 of them had taken 51 ms, mostly to sign capabilities.
- `archives list` counts 4,096 packs per call, and a stripe with too many absent packs is rejected without solving it.

My first slices had four times the budget and a fixed pause of 2 ms. They took 10 to 15 ms each, and most of the thread while a backlog lasted.

## Result

```sh
full_index --directory /dev/shm --segment-count 240 --tab-count 6667 --archive-count 2 --viewer-lifetime-s 2 \
  --burst-duration-s 10 --bursts 800:6 --restart-archive-at-s 1 --cost-table costs.toml
```

| Version | Burst | Locate p50, p99, slowest in ms | Longest step in the burst | Longest at any time | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| Old | Not reached in 3 minutes | | | 20,646 ms | Over 3,100 |
| New, before the limit of 256 copies | Without the archive's restart | 5, 29, 55 | 11 ms | 56 ms | 989 |
| New | With it | 9, 83, 116 | 11 ms | 56 ms | 1,008 |
| New | No archive, and 1,000 viewers a second | 27, **133**, 186 | 18 ms | 66 ms | 971 |

The new routers registered all tabs in 41 to 57 s. Two earlier runs restarted the archive in a second burst, and a third to nearly all of its viewers timed out. In the one with
these slices, that burst spent about half of the thread on lanes, and under 5% on repair, when the overload began. At 2,000 viewers a second, eight cores are saturated by the viewers alone.

The changes were measured only together, because the old version does not reach the measured period.

## What remains

- Without an archive each router orders 2,550 copies a second, which takes 42% of its core thread, and the p99 misses its target of 100 ms. That is load, not one long step: 165 µs for each copy,
  with its messages and its signed capability. A router of Navalia orders a sixth of that.
- That rate is also the limit of 256 per tick, so this benchmark's churn has no margin. With packs of 16 MiB it is 340 Gbit/s per gateway, three times what 3,333 tabs of 30 Mbit/s can send. With packs of 2 MiB it would limit such a gateway.
- While all tabs register at once, a few ticks take up to 66 ms. Their cause was not isolated.
- One tab's registration and its spare replicas are still applied in one step, which is bounded by its 131,072 packs.
- A change of the routers reads every task once, and the first complete view after a loss reads the pack table once.
- An archive lists its packs again after each change of its gateway, and they are not backed meanwhile. Repair then starts third replicas for some seconds.
  About 25 challenges failed during that listing, probably the archive's own, whose replies follow its inventory.
