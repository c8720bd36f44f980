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

## The second round: cheaper copies and registrations

The same benchmark without an archive, on six cores of a machine whose load varied between 30 and 120. The routers of 31b6f433 ordered 2,230 copies a second with 35% of the core thread:
157 µs each, against 165 before. So the fixes since then cost nothing in total, but one had added a long step.

| Change | Share of the core thread before, and after |
| --- | --- |
| [Signing with AWS-LC](core-thread-cost.md#the-third-round-lanes-signatures-and-encoding) | 20%, 10% |
| `is_holder` reads the pack's entry, not the tab's tree. The figures are for the choice of a destination | 11%, 7% |
| The headroom's sample passed over all packs of 256 tabs, in one tick of about 25 ms each second. It now passes over about 65,000 replicas | 5.8%, 2.5% |
| A registration is compared with the known packs in one pass. The figures are for all directory updates in two runs that rebalanced tabs, perhaps at different rates | 22%, 11% |
| One with the same packs rebuilds nothing | Not measured |

The totals were 148 to 160 µs per copy afterwards, but those runs also rebalanced tabs and scanned, on a busier machine. Relative to the unchanged functions, a copy
costs about a quarter less. No run on idle cores has confirmed that, or repeated the p99 at 1,000 viewers a second.

### Fewer copies while seeks wait

I let a gateway advertise 64 copies per tick instead of 256 while its STUN delay showed that seeks were queuing. With that rule off and on in alternate bursts of 700 viewers a
second, the p99 was 331, 362, 140 and 632 ms against 723, 231, 120 and 124, and repair hardly slowed. The signal is the shortest wait in 100 ms, and repair's
bursts delay only some seeks in each tick. The six cores were saturated too, so the figures are mostly noise. The rule costs durability and showed no gain, so it was dropped.

### Registrations can sustain an overload

To saturate the core threads and not the machine, I pinned those of both routers to one core. In the third burst of 300 viewers a second a seek waited 1.1 s. No later viewer was answered, the counted tabs fell
from 6,667 to 620, and the routers had not recovered when the run ended 70 s later. That happened in one run, which has no profile.

In a second such run both routers were stopped for 2 s, with 10 viewers a second. They recovered after about 25 s, and meanwhile spent over half of their time on
registrations. So the likely cause is that tabs whose pings are late change their gateway, and their registrations delay further pings.

Registrations should wait behind pings and sessions, as locate requests do. That is not built. It needs a bound on the waiting inventories, the tab's later messages must wait with them, and
the other routers must keep the tab meanwhile. `sim` cannot show the fault, because it charges a registration 8.5 µs whatever its length.
