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
