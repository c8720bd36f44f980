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

## Machine faults in one site

A second run (1efcf6f) had 10,000 tabs on 16 machines, 3,750 premiere viewers on 10, and 12 routers on 2 cores each. That is the load per
tab and client machine of the 40,000-tab run, with a quarter of its load per router. The premiere's seeks began at 20 s and ended at
30 s. The faults were planned for that window but started late, so they hit its playback: the leader lost power at 36 s, a router was
partitioned at 38 s, a machine with 625 tabs was destroyed at 40 s, and a router was replaced by an empty one at 96 s. All routers lost
power at 144 s, 1.9 s after an upload had been acknowledged and with four devices still uploading.

All 30 titles were saved, all 89 saved revisions were read back, and no seek failed. The histories were collected after that final read
but before the commands had exited, so `bench merge` first counted every tab as departed and every chunk as lost. With an end marker
appended to each history it reports no violation. It could not check 1,444 acknowledgements that name the destroyed machine's tabs.

| Viewers' link | Premiere p50 / p99 | Cold p50 / p99 |
| --- | --- | --- |
| All | 326 / 744 | 293 / 794 |
| 50 Mbit/s | 270 / 444 | 233 / 392 |
| 20 Mbit/s | 321 / 487 | 283 / 452 |
| 5 Mbit/s | 615 / 816 | 500 / 984 |
| Relay-only | 273 / 344 | 319 / 419 |

During the premiere a sampled router used 0.15 cores, and sampled tab and client machines were 55-60% busy, so neither set the limit.
The 5 Mbit/s viewers did. The roofline is 472 ms for the premiere and 544 ms for cold seeks. Dividing the rates by 10 leaves a
channel's initial window at 12 KB, so three or four channels can overflow such a viewer's 32 KiB queue before its downlink has been
measured (downlink-limit.md). That explanation is inferred from the same effect at 20 Mbit/s; drops were not counted in this run.

## A power cut after the change to restarts

Restarted routers now refuse clients until their catalog is current, so the power cut was repeated at a small size (7845c69): five router
machines, 200 tabs and 30 uploads from two devices each. All routers lost their unsynced writes within 2 s of an acknowledgement, while
uploads went on. All 30 titles were saved, every revision was read back, and the checker found no violation.

## The population on one machine

40,000 tab processes fit into 84 GB, but took 90% of 32 cores while the catalog was uploaded, and two runs failed before the measured period.
In the first the routers became unreachable. In the second a router ran out of file descriptors and exited, because `bench` bypassed its
connection cap. Both predate the backoff in router-failover.md.

`population-faults.toml` therefore has half the tabs and routers. Ten coordinators on one machine share the start of the tabs, and the routers
have the highest scheduling priority. The leader is killed 1 s into the premiere, another router is partitioned at 3 s, and 625 tabs close
at 5 s. That is a third of the routers, where the whole population would lose a sixth.

| Run | Cold p99; premiere p99 | Over 2 s, of 2,740 | Stalled | After all routers were killed |
| --- | --- | --- | --- | --- |
| Overlapping UDP ports, my mistake, so 90% of the bytes were relayed. `bench` now refuses that | 1,694; 1,388 | 7 | 65% | nothing lost |
| Tabs at a lower priority than another job | 3,263; 1,707 | 159 | 26% | nothing lost |
| Mostly idle machine | 1,414; 1,694 | 3 | 0.1% | **no recovery** |
| With the backoff (7845c69) | 1,435; 1,755 | 5 | 0 | nothing lost |
| The same on another, idle machine, with link-time optimization | 814; 817 | 0 | 0 | nothing lost |

In the third and fourth runs the late seeks began just after the partition, while 28 to 30 of 32 cores were busy with peers that changed routers.
These runs cannot tell how much of that latency is the machine's.

I meant these runs to have the population's connected viewers too, but the session counts show only about as many viewers as seeks: 2,740 here.
The counts of 18,000 viewers and 29,000 peers in the messages of def0bcc and 7845c69 are therefore too high, and the start of 18,000
viewers at once has not been repeated since 50a50c0.

## A premiere that did not end: viewers multiplied their requests

`population-internet.toml` adds NATs, 30 s buffers and 5,000 viewers who arrive during the burst. Two rehearsals at a5cbf8a had no fault. With 1,250 tabs on 5
machines the connected p99 was 690 ms. With 12,500 tabs on 36 machines it was 1,056 ms, 8 seeks took over 2 s, and 15% of the bytes were duplicates, mostly blocks that
adjacent segments share (fetch-planner.md). Neither rehearsal collapsed.

The full runs had 12 router machines with 4 cores, and 64 tab and 48 client machines with 8, and seed 71. Router 0 lost power within 2 s of the burst's start, and a machine
with 625 tabs 2 s later. They resumed 39 and 57 s after that.

| One run each | 3b05a74 | With both changes below |
| --- | --- | --- |
| Failed seeks, of 21,126 | 3,310 | 0 |
| Over 2 s, failures included | 6,174 | 878 |
| Connected premiere, p50 / p99 | 460 / failed | 459 / 2,375 |
| New viewers | 1,227 / failed | 1,252 / 3,271 |
| Cold seeks | 2,335 / failed | 249 / 1,804 |
| Median cold seek 10 to 15 s after the burst | 6,951, of the quarter that succeeded | 260 |
| The same 65 to 70 s after it | 2,427 | 208 |
| Stall time over play time | 138% | 2.2% |
| Routers' share | 58% | 13% |
| Most connections on a router, sampled every 10 s | 18,720, its limit | 13,517 |
| Chunks lost | 0 | 0 |

In the first run the overload outlasted the burst by more than a minute. The routers' counters showed two feedback loops:

- A router with 10,600 sessions had 18,500 connections. A viewer took 100 ms and two round trips of silence from both routers for their failure, and opened five further
  connections. In the burst's first 5 s a locate reply already took 350 ms at p90. Tabs had a margin that grows with the router's size, but viewers had none.
  Every session now gets the margin that routers allow each other: 100 ms per 1,000 sessions, up to 1 s. The cost is that a viewer of a large cluster needs that much longer
  to replace both routers if they fail together.
- A viewer repeated an unanswered locate every 250 ms, with its offers, and the router forwarded the offers each time. One router sent 27,000 control messages and 42 Mbit/s
  of control traffic a second on a 100 Mbit/s uplink, ahead of all film data. A session is ordered, so while the ping behind a request is unanswered, the request is still queued.
  A viewer now asks each router once, and again only after a pong. I preferred that to an exponential backoff, which would also delay the retries of a failover.

The two changes went in together, along with unrelated repair changes, and the runs had different machines, so their separate gains are unknown. I stopped a simulation of 2,000 tabs on
slow routers after three minutes without a result, so no cheap reproduction of the whole collapse exists; the tests cover each loop alone.

The target of 700 ms is still far away. During the burst the median locate takes 200 ms instead of 45, so requests queue at or before the routers. A sampled router process used 1.3 cores, its machine
was about 80% busy, and tab machines peaked at 62 to 97%. The machines' tunnels use much of that: on a router of the first run, about as much as the router itself. Dividing the rates by 10 also leaves control traffic at its full size, 30% of a router's uplink in the burst.
These runs cannot separate the three. Viewers without UDP have 122 of the 161 late connected seeks. Sessions are uneven too: the busiest router had 1.7 times the connections of the least busy one, and 3 times in the first run.
Next to try: fewer handshakes per viewer, a limit on the seven routers that a new viewer races when its first two are slow, and router machines with 8 cores.

## Three regions with kernel delays

`world.toml --seed 72 --set 'regions=[]'` ran once with those changes on 46 machines in three sites, 90, 150 and 220 ms apart, with 45%, 35% and 20% of the tab and client machines.

| Load | p50 | p99 | Playable p99 | Slowest | Stalled |
| --- | --- | --- | --- | --- | --- |
| Cold | 493 | 1,377 | 877 | 1,718 | 2.0% |
| Connected premiere | 305 | 860 | 555 | 886 | 1.0% |
| New viewers | 767 | 1,229 | 1,172 | 1,413 | 1.9% |

Routers carried 20% of the bytes, and nothing was lost. The stalls break P4's limit of 1%; the simulator had at most 0.5%.
