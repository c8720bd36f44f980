# Running scenarios on real processes

## Problem

`bench` must run 1,000 tab processes on one machine and 40,000 on a hundred, with shaped links and injected faults, judge
durability without trusting a router, and leave nothing behind.

## One history file per machine

Options: a pipe from each child to the coordinator; a file per process; one file to which all append.

Pipes cost a descriptor per child and make the coordinator part of the measurement: a full pipe blocks a tab. A file per process
means polling 1,000 files. One `O_APPEND` file with one `write` per line has neither problem, and a line survives its writer's
SIGKILL. It also made several machines nearly free: a run on one machine is a merge of one history. JSON was kept over postcard
because every diagnosis below was `grep` and `jq` on that file. At 1/40 of the population, tab and router histories compressed
9:1 to 19:1, and the clients' 2.6:1 (chunk IDs).

A tab can be killed between its flush and its line. A restarted tab therefore records its whole inventory again, and a deletion is
recorded before it happens. Both errors then understate what a tab holds, so they cannot hide a violation.

Children get nothing at run time but signals and one file with the start time, which they poll. There is no command channel to
secure, locally or between machines.

## Ending children after SIGKILL

`PR_SET_PDEATHSIG` needs unsafe code between fork and exec, and deletes no file. Instead a cleanup process leads the children's
process group and reads a pipe from the parent. The trap: when the parent dies, the group is orphaned, and if it has a stopped
member (a silent departure) the kernel sends SIGHUP to all of it, the cleanup process included. It handles SIGHUP for that reason,
and the test kills `bench` while half of the tabs are paused.

## Set-up without distorting uplinks

Lifting the shaping during set-up would be fastest, but routers measure a tab's uplink when it joins and place packs by the result.
Tabs and routers are therefore always shaped, and only the catalog's uploaders are not: one process per title. Seconds on 32 shared,
busy cores:

| Scenario | Tabs ready | Catalog saved |
| --- | --- | --- |
| smoke (24 tabs, 25 MB) | 1 | 3 |
| faults (400 tabs, 1.5 GB) | 5 | 15 |
| peak (1,000 tabs, 2.5 GB) | 12 | 20 |
| repair (120 tabs, 4.1 GB) | 4 | 74 |

`repair.toml` is bounded by its tabs: two further copies of 4.1 GB over 120 uplinks of 20 Mbit/s take at least 27 s.

Stores of tabs that never return are deleted at departure. `repair.toml` copies 17 GB in 150 s on top of its 12 GB of replicas.

## A failure that was the machine's

The first `peak.toml` run failed during set-up with "no space", at 44% of the quota. The routers' status lines showed why: they
kept declaring each other dead, so the visible quota fell from 16.8 GB to 1.5 GB. The machine was at a load of 90 to 220, and the
kernel's autogroup scheduling treated the run's 1,020 processes as one; they got about 5 cores. With autogroup
off, the same binary completed. Two lessons: the report now has to be read with its CPU figures, and `bench` warns above 90%; and
routers that are starved for more than their 400 ms timeout refuse uploads with a misleading cause.

## Several machines

The first version sent every saved title to every machine through the barrier. For 200 titles and 150 machines that is about 9 GB
from one host. Client machines now fetch only their viewers' titles, from the routers, and barriers carry one timestamp at most.

No barrier follows the start until the final read, and that one has a timeout, so a lost machine cannot block the others. For the
same reason a machine cannot see convergence, and waits the full 60 s.

A lost machine takes its history with it. Its tabs then look like tabs that never held anything, which would turn every
acknowledgement that names them into a P1 violation. `merge` leaves those out and reports their number.

## CPU cost of the harness

Mean cores in the measured period, at commit 1cb915e and shortly after:

| Scenario | Routers | Tabs | Viewers | Schedule lag p99 |
| --- | --- | --- | --- | --- |
| peak | 0.34 | 3.5 | 3.3 | 5.3 ms |
| faults | 0.24 | 2.7 | 0.9 | 4.9 ms |
| repair | 0.15 | 9.5 | 0.9 | 5.0 ms |

`repair.toml` moves about 110 MB/s, so a shaped megabyte costs about 85 ms of CPU for both ends, four times the unshaped cost of
str0m's data channels. The likely cause is that a shaped link wakes its process for every few packets; it was not profiled.

## Beside libtorrent

The target was half of libtorrent's p99 on `swarm.toml`. At commit 3681c51 the ratio was 0.77 to 0.81 ([figures](first-release-figures.md#beside-libtorrent)):
a miss. A real-time libtorrent run would have shown 0.43 to 0.51, but its p99 of 2,211 ms was the saturated machine's, so the
comparison uses its half-speed runs. In an earlier run (p99 1,335 ms) the median seek was located at 50 ms, connected at 232 ms and
had its first slice at 370 ms, by which time libtorrent's median seek on open connections has long ended. Its slowest seeks had
their first slice just as early and then spent a second on the transfer from caching peers, without any relayed byte.

## Histories that end early

`merge` took a missing end marker for a failed machine, so histories that were copied while the commands waited at their last barrier
showed every chunk as lost. Ignoring the marker would hide a machine that did fail. Trusting the final read alone would miss a pack
that was absent at the end of the settling period, or that a timeout left unread. A history now counts as whole if it reaches the end of
the final read. For a shorter one, a failure and an early copy look the same, so a loss that no failed read confirms is an error until
the user names the failed machines.
