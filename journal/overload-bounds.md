# Bounds between a viewer and a disk

An independent model-run test found three overloads that needed no fault: an archive that grew to
[22 GB](bugs/seek-burst-exhausts-archive-memory.md), a holder that [closed its own sessions](bugs/seek-burst-disconnects-holder.md), and
routers that [cut their mesh](bugs/relay-backlog-cuts-router-mesh.md). All three rested on one assumption, which a comment stated:
"routers limit their own reads". They do so for each fetch, at 4 MiB, and admit 8,192 fetches.

## The queues

| Queue | Before | Now |
| --- | --- | --- |
| Reads that wait for a store | 32 MiB for data channels; none for routers and chunk trees | Also 48 MiB for routers, by priority, and 16 MiB for trees |
| Replies to canceled reads | Sent | Dropped |
| Unsent packs on a trusted WebSocket | The connection closed at 64 MiB | Busy from 16 MiB, by priority; the least urgent data is dropped at 64 MiB |
| Fills for other routers | No bound | Twice the bound for viewers |
| A refused fetch | Repeated every 150 ms | After a quarter of its wait, from 150 ms to 1 s |

The limits are in the code that native tabs, browser tabs, archives and the simulator share.

## Options

| Option | Why not, or why |
| --- | --- |
| Raise the limit of 64 MiB | Moves the collapse to a larger burst, and leaves the store's queue unbounded |
| Let every read wait at the holder as a descriptor, and start it when the socket has room | Fair, and without polling. But a fetch reports a holder as stalled after 4 s of silence, so a long queue would put a healthy archive on probation. It also needs a new signal from three drivers to the state machines. Not built |
| A window of bytes for each holder at the routers | Twelve routers and the direct viewers do not know of each other's reads. Not built |
| Refuse as busy at the holder, and back off | Chosen. Readers already handle `Busy` without blaming the holder |
| Only refuse at admission | Not enough: reads that were admitted together arrive later, as fast as their source sends them. A router has no other way to slow them, so it also drops the excess |

Two details came from reading the code, not from a failed run. A canceled read must count until the store ends it, because
canceled reads were the backlog. But a record that never answers would then take the whole limit with its repeated reads, so
canceled reads also have a limit for each pack. And routers that refused each other at the viewers' limit could all be full of
fills that wait for each other, so that limit is twice as high.

## Simulated

`crates/dev/sim/tests/archive-burst.toml`, one seed: 299 viewers without UDP seek within 0.25 s to segments of 2 MB that only an archive of 1 Gbit/s has.

| Variant | 0.4.0: failed seeks, slowest | Now | Duplicate bytes at viewers, before and now |
| --- | --- | --- | --- |
| As written; the archive's 537 MB need 4.3 s | 185 | 0, 4.3 s | 16%, 11% |
| Viewers with UDP | 0, 5.8 s | 0, 5.6 s | 4%, 12% |
| Archive of 300 Mbit/s | 176 | 31 | 24%, 20% |
| Routers of 100 Mbit/s | 2, median 19 s | 0, 28 s, median 26 s | 11%, 2% |
| 2,999 seeks in 1 s | 2,996; the archive sent 26 MB | 2,467; it sent 1,771 MB | 1%, 7% |

The remaining failures are seeks that got nothing for their whole timeout, which ends with an explicit error. In the last row a third of
the archive's bytes went to seeks that did not finish, because refused fetches compete at random instead of in their order of arrival.

## On real processes

The three scripts of `tests/known-bugs/overload`, on 32 idle cores, three times each and alternating with 0.4.0. The exception for
[challenges](bugs/busy-challenge-starts-probation.md) came later.

| Script | 0.4.0 | Now |
| --- | --- | --- |
| 320 seeks in 1 s | Ended at 3.2 to 3.5 GiB, with at most 1 seek completed | 192 to 197 MiB, and all completed in 9 to 10 s |
| 280 relayed seeks in 5 s | 15 to 26 views lacked a running router | None; the slowest seek took 25 to 27 s |
| Twice 100 seeks in 0.2 s, which need 1.6 s of the uplink | 186 to 191 took over 2.4 s, the slowest 4.1 to 6.0 s; up to 2 departures | 3, 0 and 23 did, the slowest 2.4 to 2.5 s; no departure |

The last script therefore still fails in two runs of three. In a profile on another machine, the archive's one network thread took about 1.4 s for
each burst, and no function dominated: a fifth was the allocator, 10% copying and 5% hashing.

## Why the runners missed it

The simulator did show the closed sessions, but no scenario sent more than 64 MiB of seeks to one holder. It cannot show the
store's backlog, because its stores answer at once. Unit tests of the endpoint cover that.

## The common limit

An edge trusted its range connections, so [nothing bounded them together](bugs/edge-queue-has-no-common-limit.md). A router's fixed 384 MiB was in turn
[too low for a fast uplink](bugs/slow-viewers-fill-router-queue.md). Range connections are now never trusted, and a server's limit is at least what it sends in 2 s.

| Option | Why not, or why |
| --- | --- |
| Count only the memory that no cache shares | Not built. The queue cannot see when a cache evicts a slice |
| Hold locate requests while the queue is half full | Not built. Three connections that stop reading would then delay every seek |
| The larger of 384 MiB and 2 s of the uplink | Chosen. A peer's rate does not count, because it may be unlimited |

`crates/dev/sim/tests/slow-viewers.toml`, simulated with large units:

| Viewers | Figure | Before | Now |
| --- | --- | --- | --- |
| 270, seeds 11 to 13 | p99 in ms | 2,222, 2,249, 2,190 | 1,475, 1,477, 1,476 |
| | Over 2 s | 19, 17, 15 | 0 |
| | The router's bytes over the viewers' | 160 to 163% | 100% |
| 2,700, one seed | Failed seeks | 1,491 | 101 |
| | The router's bytes over the viewers' | 302% | 141% |

The 2,700 need 9 s of the uplink, and the other 2,599 finished within 8.9 s each. Connections still close in that run. On real processes that were short of CPU, 174 of the 270
were late before and 39 now, at 168% and 100%.

## The disk

A directory's reads ran in their order of arrival. Now each is due 0.5 s later than one of the next higher priority, and a disk thread takes the one that is due
first. Strict priorities were not built: a repair read could time out behind seeks, and its intact record would be reported. Only a unit test shows the order, and no slow disk was measured.

That thread now also builds the path, copies the pack's tree and verifies the slice, which the network thread did for each slice. In one pair of profiles of
the 100 seeks, the network thread took 4.9 s before and 1.8 s now, but `perf` lost some samples of the second. The kernel's counters for a first burst on six saturated cores show far less: 2.7 and 3.0 s before, and 2.2
to 2.6 s in five runs now. The script's 100 viewers need more idle cores than there were, so whether it holds is unknown.
