# The population on real machines

`scenarios/population.toml` ran on 12 router machines with 4 cores, and 64 tab and 40 client machines with 8 cores.

| Step | Premiere p50 / p99 / max | Result |
| --- | --- | --- |
| 10,000 tabs, 3,750 viewers (57c6c5c) | 253 / 577 / 850 ms | No violation |
| 40,000 tabs, 15,000 viewers (d810d0c) | every seek failed | The routers never agreed on who was alive |
| The same with the fix below (code of 50a50c0, before the receipt change) | 378 / 940 / 1,430 ms | No violation |

## Tabs joined at 60 per second

A gateway measured 12 uplinks at a time, and a slow tab held its slot for seconds: 10,000 tabs took 168 s. The limit is now on the
measured rate, and 40,000 tabs take 110 s.

## The routers declared each other dead

Neither the simulator nor 10,000 tabs showed this. 18,000 viewers started within a second. Each tried a further router every 200 ms,
so one router had 19,330 connections and ran out of file descriptors. Late heartbeats changed the view. Each change sent 5 MB to the
sessions ahead of the next heartbeats, and peers with late pings tried every router. One router logged 2,710 view changes, and the
loop outlasted its trigger. The final read failed for 109,260 chunks.

Four changes went in together, so their separate gains are unknown: at most 700 views per tick; a router timeout that grows with the
session count and with recent deaths; at most 5 connection attempts, and slow ones for a new peer; a ping margin that follows the
router's load. The same router then had 13 view changes before the premiere, all from start-up. A run with payload-free
full-size inventories had shown the same symptom on one overloaded machine. `router-load.md` has the test for this loop, and a bug in this fix.

## Too few machines

Seventeen scenarios ran at once, each on 6 machines. `peak.toml` collapsed (p99 3.0-5.7 s, 32-47% stalled), and so did `swarm.toml`.
`repair.toml` fell behind and had 172 and 224 chunks unreadable at the end (p99 2,326 and 1,071 ms; a third run was not collected).
The machines peaked at 80-86% busy, and handshakes took 600 ms while requests to routers took 55, so I suspect their tunnels. On 11
machines `peak.toml` was fine (p99 658-709 ms), but `swarm.toml` still collapsed in both collected runs (p99 947 and 1,273 ms, 71%
and 102% stalled, machines up to 79% busy), as it did on one overloaded machine. Whatever starts it, the system amplifies it: late
caches send viewers to the routers, and nothing refuses those playback hedges. That needs admission control.

## Machine faults in two sites

One run had 10,000 tabs, 3,750 premiere viewers and 30 uploads, with the routers in two sites 80 ms apart (50a50c0). The premiere
began at 40 s. The leader's power was cut at 39 s, a router was partitioned at 41 s, a machine with about 156 tabs was destroyed at
43 s, and a router was replaced by an empty one at 96 s. At 171 s, as uploads were being acknowledged and after the seeks had ended,
all routers lost power.

The premiere had a p50 of 261, a p99 of 585 and a maximum of 906 ms; cold seeks had 331, 953 and 1,361 ms. All 30 titles were saved
and read back, and nothing was lost. The checker could not verify 588 acknowledgements, because a machine's history was missing.
These faults were not run at 40,000 tabs or in one site.
