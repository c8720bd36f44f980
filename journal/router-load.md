# Routers under the full control load

## Problem

No run with 4 million packs and 40,000 tabs had ever been stable, and in the premiere on real machines the state machine's thread had
peaked at a whole core. `crates/apps/router/examples/full_index` now spans machines, steps through churn factors and adds viewers.
[Another entry](first-release-figures.md#routers) has the final figures.

## The view-change storm

The released fix did not hold on a starved machine: 12 routers logged about 2,900 view changes within 40 s of the tabs' arrival.

| Change | Evidence |
| --- | --- |
| Any mesh message counts as a sign of life, and a step reads 4 frames per mesh link instead of 32 | Heartbeats waited behind directory batches. The storm persisted with this alone: 460 to 990 changes per 10 s |
| A router that timed out stays dead until it sends a message | Found by the first test of the released fix. A death raised the timeout from 1.0 to 1.6 s, which revived the dead router for 600 ms. Every failure at 1,000 sessions or more did this |
| The timeout remembers the session count at each recent death, and may reach 5 s | A degraded router loses its sessions, and so had the shortest timeout. Not measured alone |
| Mesh control messages go first, and mesh sockets stay on the core's thread | A heartbeat shared a round robin with thousands of sessions, at 256 frames per step. Not measured alone |

With all four, the same arrival on separate machines caused no storm. I did not repeat the 12-router run on the starved machine, nor run
the released code on separate machines, so the machines' share of that result is unknown.

`crates/core/router-core/tests/membership.rs` gives three routers 6,000 sessions each and a limited rate of messages, and pauses one. Without
view pacing and the growing timeout, a router ends with no live peer.

## The first run on 16 machines

It used the four changes, without link-time optimization. It held the nominal churn, but one router's core was at 0.98, and the backlog
grew at three times the churn. There were two causes.

- **A quadratic scan.** Each new placement searched the gateway's queue for an earlier one: 58% of the samples on a saturated router.
  A lagging router gets the longest queue, so the lag fed itself. A set of the queued packs skips the scan.
- **The benchmark.** Tabs arrived at routers that had been running with an empty directory, so the routers repaired packs whose holders
  were seconds away. That took 122 s, and 960,000 surplus replicas left repair short of space. The benchmark now restarts the routers
  as the tabs arrive. A real cluster whose tabs all return within seconds would do the same needless repair; I left that alone.

| | First run | Second run |
| --- | --- | --- |
| `router-core` at the nominal churn, median and busiest router | 0.35, 0.98 | 0.12, 0.15 |
| Its peak in the premiere, median and busiest | 0.71, 0.97 | 0.35, 0.62 |
| Highest factor with a steady backlog | 1 | 15 |
| Ready after one router's restart | 9.7 s | 3.4 s |

The second run also had link-time optimization, other machines, the lane change below, and a loop that touches an inventory's pack
entries before updating them, so that the cache misses overlap. The gain of that loop alone is not measured.

The third run found the ceiling, at 90,000 to 100,000 copies per second. The core was then at 0.7 to 0.8, and the routers' machines were
about 70% busy, their network tunnels included. I did not find out whether the routers or the tabs' copy slots set it.

## The start of a router

After a restart of all 12 routers the last was ready after up to 10.4 s, against a target of 10 s. The logs showed three steps in sequence:
an election (1.4 s), a scan of the 4 million pack rows (1 s of CPU), and the directory snapshots. The third grows with the first two, probably because
tabs queue up meanwhile and then all register before the routers have exchanged snapshots.

| Option | Outcome |
| --- | --- |
| Scan during the election | Not built. It hides at most 1.4 s, and the core's timers would start before its sockets |
| Scan keys only, or on several threads | Keys only is the fallback. After a reboot it still reads the whole table from disk |
| A replicated table of serial ranges | Not built. Version 0.1.0 would refuse a snapshot with an unknown table |
| **One row with the ranges of live serials, tagged with the next serial and the pack count** | Chosen. An older version ignores it, and a tag that no longer matches causes one scan |

A command that adds or removes packs rewrites that row, at about 8 bytes per range. The benchmark's catalog is one range, so that cost is
not measured. Separately, a router now proves its catalog current from the voters' logs (`router-recovery.md`), before the election ends.

Alternating runs on one machine, with 20 cores that other jobs kept at a load average of 13 to 78:

| | Released | Now |
| --- | --- | --- |
| First start of a sole router, which shows the summary alone | 1.23, 1.03, 1.23 s | 0.32, 0.31, 0.31 s |
| The last of 12 routers accepts sessions, as 40,000 tabs arrive | 5.5, 6.3, 11.2 s | 1.2, 1.6, 1.5 s |
| The last is ready | 17.8, 28.4, over 27.9 s (stopped) | 7.1, 2.2, 2.1 s |

Ready does not mean that every tab has registered: the tabs arrive over 10 s. In the three runs that waited about a minute, old and new,
repair did not resume, so the gain on that figure is unknown. The next section has the cause.

A run with 5 routers and 40,000 tabs found a crash. Each router needed more than its 20,000 file descriptors, and one exited when it could
not create its marker file. A router now lowers its connection limit to fit its descriptors.

## Repair that did not resume

I first blamed the machine's CPU, and 8,000 tabs on two busy cores did look the same. But at full size, tabs went silent in
multiples of about 2,500, which is one process of the benchmark. A profile of such a process had 80% of its samples in `bind`. Every tab
bound a UDP socket that it never used, the machine has 28,232 ephemeral ports, and the driver repeated a failed `bind` at each flush.

12 routers, 4 million packs and 40,000 tabs on 20 cores that other jobs also used:

| The benchmark's tabs | 98% of the tabs count, and repair runs |
| --- | --- |
| Bind UDP sockets (two runs) | Not after 320 s, nor after 150 s |
| Bind none (one run) | 29 s after the restart, on all routers within 0.2 s |

The search also found three faults of the router. Each now has a simulated test with 15 tabs and 22 packs:

| Fault | Before | After |
| --- | --- | --- |
| The 4 s without a new inventory could pass before any tab had returned, although peers back off for up to 10 s | 42 needless copies | 0 |
| They could also pass during a stall | 28 needless copies | 0 |
| Each stall of 300 ms suspended repair for 1 s, with no limit. Such a router stays live, so no other takes its packs | No repair | Repair after 20 s |

The limit is that long because a cluster whose routers all stall also has tabs that only seem silent, and repair would add to its load.

## The premiere

I expected signature checks to dominate. They are about 4% of a router's samples while the viewers connect, so they stayed on the core.
The profile showed socket system calls, and `Lanes::assign`, which checked and relinked every cache of every lane for each request.

Two routers with the full per-router load (6,667 tabs, 2,500 viewers), one run each on a shared machine whose load varied:

| Version | Cores at the nominal churn | Cores in the premiere | Busiest thread in the premiere, mean and peak | Locate p99 |
| --- | --- | --- | --- | --- |
| Released: one task does everything | 0.32 | 0.67 | at most 0.67 and 0.88 | 25 ms |
| A core thread, with the clients' sockets on workers | 0.40 | 0.84 | 0.50, 0.67 | 580 ms, on a busier machine |
| Also lanes refreshed every 50 ms, and the storage changes above | 0.49 | 0.84 | 0.38, 0.53 | 8 ms |

Moving the sockets costs a quarter to a half more CPU in all, for wake-ups between threads. It takes over half of the work off the one
thread that limits a router, and in production TLS goes with it. A router with one core keeps everything on one task. The population run
with real viewers and payloads was not repeated, so the effect on its premiere p99 of 940 ms is unknown.
