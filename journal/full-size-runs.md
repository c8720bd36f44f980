# The main job on 140 machines, from 0.4.0 to 0.5.0

## Questions

One machine of 32 cores cannot answer these, because 40,000 tabs and 18,000 viewers fill it before the routers are busy.

1. The bug fixes since 0.4.0 changed every queue on a seek's path. Where does a seek's time go now in `population-silent-faults.toml`?
2. Where does it go after the work on speed, and what stands in the way of twice the limit?
3. What happens when three of the twelve routers fall silent at once?
4. The runs after the work on speed had more stalls than before it. Are the crowds' [pushes behind playback](new-viewer-round-trips.md) the cause, or the machines?

The cluster has the size of 0.4.0's run, so that the figures compare: 12 machines for routers, 80 for tabs and 48 for clients, with 8 cores each. At that size the tabs' and clients' machines were
35 to 50% busy, and [smaller clusters](real-machines.md#too-few-machines) distorted the results.

Times are in ms, and cells are p50 / p90 / p99 / last. The limit is `roofline`'s figure: idle links, no loss, no CPU time, and no limit on the routers' uplinks. The scenario has a tenth of the real bitrates
and link rates, and no TLS. Its burst lasts from 40 to 50 s. The leader falls silent at 42 s, and 500 tabs at 44 s. The machines are virtual, their processors differ by up to a factor of 2, and their
tunnels use their own cores. Each column is one run, so a difference of a tenth can be the machines'. A machine is *starved* if the hypervisor took over a quarter of its CPU time in the burst.

## Before the work on speed

| | Cold (6,126) | Connected (10,000) | New (5,000) |
| --- | --- | --- | --- |
| The limit, p50 / p99 | 148 / 347 | 108 / 220 | 210 / 367 |
| 0.4.0 (50aeea43) | 248 / 478 / 984 / 3,818 | 324 / 624 / 1,613 / 4,975 | 691 / 1,057 / 1,827 / 4,977 |
| Over 2 s | 3 | 68 | 39 |
| Without its most starved clients' machine: p99, and over 2 s | 976, 1 | 1,235, 10 | 1,519, 5 |
| Stalls of viewers without UDP | 0.2% | 7.7% | 6.3% |
| **With the bug fixes (31b6f433)** | **221 / 416 / 838 / 2,091** | **273 / 539 / 962 / 3,223** | **667 / 943 / 1,312 / 2,245** |
| Over 2 s | 1 | 5 | 1 |
| Without its nine starved clients' machines: p99, and over 2 s | 871, 1 | 953, 5 | 1,280, 1 |
| Stalls of viewers without UDP | 0.25% | 0.36% | 0.20% |
| Open | 0 | 0 | 124 / 184 / 235 / 489 |
| Locate | 46 / 74 / 110 / 357 | 53 / 93 / 254 / 1,479 | 87 / 137 / 204 / 272 |
| First byte | 77 / 121 / 286 / 1,178 | 107 / 179 / 303 / 1,128 | 335 / 436 / 555 / 907 |
| The other bytes | 100 / 243 / 548 / 988 | 95 / 312 / 614 / 1,982 | 124 / 240 / 572 / 1,170 |

| In the burst at 31b6f433, median / maximum of the machines | Computing, % | Stolen, % | Idle, % | Sending, Mbit/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- |
| Routers | 30 / 34; the core thread 30 to 41 | 8 / 48 | 64 / 71 | 92 / 94 of 100 | 0 / 1 |
| Tabs' machines | 40 / 49 | 7 / 58 | 50 / 68 | 130 / 179 | 0 / 2 |
| Clients' machines | 37 / 41 | 13 / 35 | 49 / 65 | 16 / 19 | 0 / 0 |

No seek failed in either run, and no chunk was lost or wrong. On 0.4.0, 94 of the 110 late seeks were on one clients' machine that lost 58% of its CPU time, and eight others waited 1.9 to 2.7 s for a router's reply.
One healthy router answered 2,319 of the burst's seeks, and another 959. The last seeks at 31b6f433 were last for these reasons:

- **The routers' uplinks are full.** The median backlog in replies rose from 70 ms to 280 after the leader fell silent. 92% of the slowest 1% of cold seeks met a backlog over 100 ms, and they took 386 / 1,499 in the burst.
- **A slow router beside a silent one.** Router 1 lost 48% of its CPU time, and answered six of the seven late seeks. Its replies took up to 1.5 s just after the failure.
- **The load is uneven.** The other ten routers answered 781 to 2,011 seeks.
- **The slowest links.** 74% of the slowest 1% of new viewers have the link of 5 Mbit/s, against 25% of all. 41% of the connected ones have no UDP, against 5%.
- **Half of a new viewer's time is the wait for its first byte,** which is a data channel's handshake.

The stolen share of each machine at 31b6f433, in percent:

```text
routers 16 48 21 10 3 4 2 7 17 1 3 19
tabs    3 27 18 23 8 7 5 20 2 9 14 15 6 1 10 21 1 14 1 3 58 14 3 7 19 17 5 7 11 2 14 3 17 9 9 8 4 13 6 35 15 8 2 4 2 7 3 23 12 1 5 9 1 1 2 6 4 11 17 14 7 11 0 1 13 2 18 0 2 2 13 36 3 2 3 46 3 4 14 8
clients 25 8 13 10 12 13 12 24 12 15 15 4 8 35 7 2 13 10 12 27 7 15 13 16 8 18 15 1 12 28 31 8 4 35 21 20 35 27 12 10 33 20 16 2 15 2 3 8
```

## After the work on speed

These runs used 408e8e26 without link-time optimization, on another set of machines. **Those were worse:** 44 were starved in the first run against 15, so the two sections do not compare cleanly.

| `population-silent-faults.toml` | Cold (6,126) | Connected (10,000) | New (5,000) |
| --- | --- | --- | --- |
| The limit, p50 / p99 | 148 / 347 | 108 / 220 | 210 / 367 |
| The target, p99 | 700 | 700 | 1,000 |
| **All machines** | **234 / 447 / 803 / 6,756** | **327 / 707 / 2,700 / 7,706** | **660 / 1,027 / 3,169 / 9,394** |
| Over 2 s | 7 | 156 | 95 |
| Without the 12 starved clients' machines | 229 / 435 / 737 / 1,609 | 288 / 603 / 998 / 4,165 | 640 / 914 / 1,240 / 2,390 |
| Over 2 s | 0 | 5 | 2 |
| Stalls of viewers without UDP | 0.3% | 9.8% | 5.8% |
| Open | 0 | 0 | 130 / 225 / 659 / 3,043 |
| Locate | 48 / 80 / 217 / 2,033 | 63 / 153 / 612 / 4,547 | 92 / 181 / 607 / 2,430 |
| First byte | 80 / 133 / 274 / 1,199 | 113 / 223 / 688 / 2,956 | 300 / 435 / 855 / 2,974 |
| The other bytes | 105 / 254 / 476 / 4,981 | 123 / 376 / 1,530 / 5,058 | 155 / 313 / 1,355 / 7,876 |

| In the burst, median / maximum of the machines | Computing, % | Stolen, % | Idle, % | Sending, Mbit/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- |
| Routers | 30 / 34; the core thread 34 to 46 | 11 / 45 | 57 / 76 | 92 / 94 of 100 | 0 / 1 |
| Tabs' machines | 42 / 60 | 15 / 63 | 37 / 61 | 122 / 179 | 0 / 2 |
| Clients' machines | 39 / 51 | 11 / 64 | 44 / 68 | 16 / 19 | 0 / 0 |

No seek failed, and no chunk was lost or wrong. **Every target is missed, and the run does not show the gains of the simulated slices,** which had about 590 / 650 / 1,030.

- **251 of the 258 late seeks were on starved clients' machines.** The 30 slowest were all on one that lost 64% of its CPU time.
- **The routers' control messages fell from 421 to 237 MB in the burst,** as [simulated](router-uplink-bytes.md). But blocks at the priority of seeks rose from 415 to 569 MB, so the uplinks stayed full, and the median backlog reached 690 ms.
  New viewers' seeks took 182 MB from routers instead of 77: 28 kB each on healthy machines, against 15 before, and 60 kB on starved ones. Duplicates rose from 5.2 to 7.6% on healthy machines.
- **Starved routers now get less load.** The two that lost 44 and 45% answered 494 and 783 seeks, and the other nine 826 to 2,043.

## Three silent routers

`population-three-silent.toml` ran on the same machines, of which 42 were starved.

| | Cold | Connected | New |
| --- | --- | --- | --- |
| **All machines** | **241 / 488 / 1,157 / 3,281** | **341 / 717 / 1,422 / 4,499** | **779 / 1,249 / 2,090 / 3,061** |
| Over 2 s | 4 | 31 | 66 |
| Without the 11 starved clients' machines: p99, and over 2 s | 1,142, 4 | 1,348, 22 | 1,978, 38 |
| Stalls of viewers without UDP | 0.7% | 33% | 24% |

No seek failed, nothing was lost or wrong, and parity restored 16 chunks. **The next limit is again the uplinks:** the backlog in replies reached its cap of 1 s four seconds after the failure, and stayed there for the rest of the burst,
while the core threads were 42 to 60% busy. The nine routers answered 394 to 3,081 seeks. Four of them were starved, and those answered 394 to 1,817.

The stolen share of each machine in these two runs, in percent:

```text
routers 25 22 1 9 13 7 45 1 2 44 1 24
tabs    15 13 26 28 24 5 31 1 63 11 27 11 2 54 25 43 0 3 25 12 3 5 52 3 4 40 49 22 28 13 10 9 27 41 13 7 31 20 17 16 6 40 15 9 2 10 3 16 0 1 46 1 26 9 1 20 13 37 2 33 16 29 4 32 15 28 15 32 42 21 10 3 8 13 43 51 31 26 15 14
clients 1 3 9 49 3 9 1 10 8 34 1 23 11 10 18 5 22 11 8 16 60 5 1 23 7 9 54 8 0 13 19 8 2 22 52 10 12 2 1 9 58 64 20 27 36 29 35 47

routers 35 13 2 18 26 13 39 2 14 5 27 16
tabs    20 22 33 42 28 11 1 10 4 69 8 38 7 37 19 15 2 1 7 15 6 15 32 2 6 39 16 30 49 17 5 8 2 28 17 23 6 20 24 13 2 17 6 12 3 8 61 2 2 0 57 0 42 22 1 15 31 16 33 25 55 27 8 3 33 40 7 29 50 56 5 7 15 4 44 35 16 9 6 26
clients 32 4 11 17 24 11 21 4 1 16 8 18 10 5 7 1 13 29 8 15 45 6 4 15 5 7 38 24 2 36 22 32 5 3 31 33 6 0 12 24 34 33 0 6 13 17 17 31
```

## Without the pushes behind playback

A third run on those machines repeated `population-silent-faults.toml` without one change, which let a crowd's slowest seeks be pushed behind 300 ms of playback. 34 machines were starved. **That change is undone, so these are the current figures.**

| | Cold | Connected | New |
| --- | --- | --- | --- |
| **All machines** | **251 / 451 / 691 / 4,364** | **286 / 571 / 1,480 / 6,248** | **645 / 993 / 2,081 / 6,074** |
| Over 2 s | 4 | 55 | 57 |
| **Without the 11 starved clients' machines** | **247 / 442 / 633 / 989** | **262 / 514 / 793 / 1,881** | **625 / 899 / 1,307 / 1,898** |
| Over 2 s | 0 | 0 | 0 |
| That p99 over the limit | 1.8 | 3.6 | 3.6 |
| Stalls of viewers without UDP | 1.7% | 0.25% | 0.12% |
| Open | 0 | 0 | 127 / 196 / 348 / 2,292 |
| Locate | 49 / 87 / 192 / 1,592 | 59 / 102 / 216 / 1,409 | 90 / 171 / 319 / 2,569 |
| First byte | 81 / 135 / 271 / 1,641 | 104 / 185 / 396 / 3,721 | 302 / 443 / 871 / 1,863 |
| The other bytes | 114 / 262 / 426 / 2,515 | 116 / 315 / 1,011 / 3,923 | 137 / 279 / 874 / 3,535 |

In the burst, the median router computed for 30% of the time and sent 92 Mbit/s, the median tabs' machine 44% and 130, and the median clients' machine 40% and 16. Disks were at most 3% busy. No seek failed, and nothing was lost or wrong.
The median backlog stayed between 50 and 140 ms. The eleven routers answered 603 to 2,069 seeks, and the one with the fewest had lost 42% of its CPU time. All 116 late seeks were on starved clients' machines.

The change had gained 96 ms at the new viewers' p99 in simulation, and 67 here. It was undone because the run with it stalled the premiere's viewers without UDP for 6 to 10%. One run each cannot exclude the machines as the cause:
new viewers on healthy machines took 28 kB each from routers in both. The run with three silent routers had the change, and was not repeated.

```text
routers 8 19 5 34 26 11 42 1 9 3 5 24
tabs    5 49 4 30 19 20 8 5 28 3 8 33 1 12 8 19 4 12 3 9 1 24 7 33 2 26 7 8 15 1 10 0 1 13 10 1 2 15 38 3 16 58 36 5 19 11 58 4 0 0 13 1 30 55 0 27 31 7 14 7 12 40 1 5 45 11 4 11 13 49 1 9 5 4 46 34 38 9 5 0
clients 3 18 17 13 3 13 17 6 4 10 3 4 11 15 19 8 24 26 8 4 56 25 24 57 24 7 11 11 8 29 39 1 1 6 55 38 3 31 16 10 18 26 0 5 4 1 4 43
```

## What stands in the way

- **New viewers' round trips.** At the median, 520 of their 645 ms pass before the first byte: the session, the locate and [a channel's handshake](new-viewer-round-trips.md). Only a push avoids the handshake.
- **The routers' uplinks.** They still send 92 of 100 Mbit/s, so more pushes take their bytes from viewers without UDP. At real rates [control messages are 13%](router-uplink-bytes.md#what-stands-in-the-way), and little is left to cut.
- **The machines.** A quarter of them lost over a quarter of their CPU time, which decides the p99 of all seeks and slows the peers of healthy viewers too.
