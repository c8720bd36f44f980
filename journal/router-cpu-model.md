# Routers' CPU time in the simulator

## Problem

`sim` gave routers free CPU. On 124 machines 4% of a premiere's seeks were late, and the simulator showed none. Profiles
put a router's ceiling at about 600 new viewers a second, on its core thread. Past it, peers reconnect and resend, so the
overload outlasts the burst. A simulator without that limit cannot judge a change to the premiere.

## Options

| Source of the costs | Result |
| --- | --- |
| Time the state machine inside `sim` | Rejected. Reports would depend on the machine. `sim` also caches signature checks, hashes no modeled bytes and has no driver, which is half of the thread's time |
| Constants estimated from a profile | The prototype did this, with a factor of 1.2 to match the ceiling. Nobody can repeat that after a change |
| Regress the thread's total time over bursts of different mixes | Not built. It needs a burst for each kind, and cannot separate kinds that always come together, such as `Hello` and `Open` |
| Meter the routers of `bench` | Not built. Its mix is the real one, but it has 250 tabs per router, and `FindProbeTargets` scans all of them |
| **Meter the routers of `full_index`** | Chosen. It has Navalia's 3,333 tabs per router and their churn |

The driver tells an optional observer when an activity starts. The meter reads the thread's CPU clock then, and sums by
kind over 500 ms. Each kind gets a fixed cost and one per unit, by non-negative least squares. That weights the busy
intervals, which is intended: an idle thread pays a wake-up for each message, and the ceiling depends on the cost when
it does not. The clock readings are not subtracted.

`FairQueue` moved from the native driver to `transport`, so both drivers have one order of turns and one definition of
overload. The prototype had a FIFO and copies of the thresholds.

## The costs

Fixed cost in µs. The first three columns are consecutive runs on an otherwise idle 32-core EPYC VM, whose host withheld
24, 1.9 and 0.2 s of CPU time. The last is a build without LTO at a load average of 60, with a first burst of 800 viewers/s.

| Kind | Run 1 | Run 2 | Run 3 (checked in) | Loaded |
| --- | --- | --- | --- | --- |
| `receive` | 10.3 | 10.7 | 10.3 | 7.0 |
| `send` | 6.6 | 6.9 | 6.2 | 5.5 |
| `hello` | 77 | 77 | 71 | 78 |
| `open` | 80 | 80 | 73 | 100 |
| `find_probe_targets` | 129 | 156 | 87 | 152 |
| `locate_seek` | 217 | 224 | 182 | 204 |
| `locate_playback` | 76 | 74 | 67 | 136 |

Run 3 is the least disturbed and also the cheapest. I expected the CPU clock to make a loaded machine irrelevant. It
removes the waiting, but not the colder caches and shared cores: the kinds that touch much memory cost up to twice as much.
The driver's share falls instead, because a starved thread has larger batches. So compare two tables only from one
machine under one load.

In run 3 the driver took 9.8 s of 17.7 s, payload included. A faster state machine alone can therefore at most halve the total.

## Against the real router

Real: `full_index --directory /dev/shm --title-count 40 --tab-count 6667 --bursts 1250:6,1750:6,2250:6`, three runs on that VM,
whose host withheld 129, 58 and 0.4 s. Simulated, at 16fa30a9 or just before, with `N` five times the rate of both routers:

```sh
blindcast sim scenarios/premiere-slice.toml --set catalog.video_mbit_s=0.05 --set catalog.audio_kbit_s=8 --set \
  "loads=[{kind='premiere',start_s=3,window_s=5,viewer_count=N,play_s=4,buffer_s=30,title_index=30,position_ratio=0.4,cold_start=true}]"
```

| New viewers/s per router | Real: peak use | Real: locate p99 in ms | Simulated: peak use | Simulated: locate p99 in ms |
| --- | --- | --- | --- | --- |
| 400 | | | 0.77 | 260 |
| 500 | | | 0.96 | 263 |
| 625 | 0.92, 0.90, 0.94 | 648, 1,850, 24 | 1.00 | 1,001 |
| 875 | 0.97, 0.98, 0.99 | 3,936, 1,821, 876 | 1.00 | 8,121, and 20% fail |
| 875, `cpu_factor = 0` | | | | 259 |

The simulated figures include 260 ms of round trips. The real thread saturates just above 625 a second, and the model
between 500 and 625, so the model is about 20% more pessimistic. Its viewers are the real ones, which open channels, report
and retry; those of `full_index` do not.

## Against the prototype

`premiere-slice.toml`, seed 5, one run each. Its audience is three times Navalia's; 1x has 1,667 and 833 viewers. Latencies are
p50/p99 in ms.

| Run | Peak use | Connected | New | Over 2 s | The prototype, at full size |
| --- | --- | --- | --- | --- | --- |
| 1x, free CPU | | 217/438 | 615/1,054 | 0 | 237/503 and 373/763 |
| 1x | 0.60 | 218/445 | 615/1,073 | 0 | 57% busy, no change |
| 1x, `cpu_factor = 2.5` | 1.00 | failed | failed | 73% | 31% late, at a tenth of the link rates |
| 3x, free CPU | | 379/failed | 10,415/failed | 37% | 260/788 and 928/1,913 |
| 3x | 1.00 | failed | failed | 87% | 31% late |

The use and the collapse agree. **The free-CPU rows do not:** new viewers are slower at 1x, and 3x collapses without any CPU cost,
with the routers queueing 1.6 times the bytes that viewers receive. The cause of the collapse is
[repeated prefetches](baseline-premiere.md#repeated-prefetches-start-the-collapse). The prototype told tabs their
uplinks and had a simpler viewer, whereas viewers now run the player's stream. A cheaper core thread alone will not cure 3x.

## What the new timing exposed

Two tests failed with routers at 1% use, and now set `cpu_factor = 0`, which is the timing that they had:

- `blindcast sim crates/dev/sim/tests/sweep-25001437.toml --real-bytes --set routers.cpu_factor=1` has a seek of 2,857 ms during a
  router split, 3 s after a killed router restarts. It locates nine times, and connects after 2,086 ms. Factors of 0.01, 0.1, 0.5 and 0.9
  give the same seek, and 0, 1.1 and 2 none. So this is a late seek of the product that depends on the order of events, and it is not fixed.
- `viewers_on_slow_links_play_a_smaller_rendition` stalls for 5.18% of seven playbacks, against its limit of 5%.

## Workers, and the table of 0.4.0

The workers have one CPU clock, so their time is regressed on sessions and on messages with their KiB. The two are nearly collinear: three runs on an idle
32-core VM gave 573, 354 and 150 µs per session with 18, 18 and 31 µs per message, for about the same total. The first is checked in, because its burst of 2,500
viewers/s per router just saturated the core threads. At 2,000 the core thread's costs were within 15% of it. `sim` has seven workers as one server, and
only handshakes and received messages wait for it.

Two changes of the measurement lower the costs by themselves. The certificate is now P-256: rcgen's default, P-384, saturated the load processes at 600
viewers/s per router. And the scene cache has 32 MiB, so that it is full, as in a router that has run for a minute. Filling 256 MiB for the first time spent
30% of the core thread in page faults.

A reply has one cost, that of eight segments in one pack per track. A reply of one segment is cheaper, and one that spans 16 packs costs more.

## Not modeled

Calls that hold the core's lock from other threads, and costs that grow with the directory. A message is charged
when it is queued, even if it is discarded later. Trusted connections always go first, whereas the driver leaves the others a
third of a busy step.
