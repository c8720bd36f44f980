# The catalog on disk

## Problem

Every router holds 4 million packs and 116 million chunk IDs, in 2 GiB of memory, and must serve within 10 s of a restart and
catch up from an empty disk within 5 minutes. The simulator runs 12 replicas of the same state machine.

## Decisions

None of these had its alternative built.

- **Typed tables, not bytes**, as the backend interface. The in-memory backend then shares one decoded revision among all replicas.
- **One row per revision**, not per chunk, decoded into a byte-bounded cache. The cache key is a commit number, because a
  root returns with other serials when a deleted title is uploaded again.
- **A snapshot is a read transaction.** Taking one writes nothing. It travels as 4 MiB row batches into a new file, which
  replaces the old one by rename. Backups use the same batches.
- **redb's quick repair on every commit**, so that a restart after a crash does not read the whole file.

## Measurements

`crates/apps/router/examples/full_index`, two routers, on a 32-core machine with a load average of 55 to 95.

| Run | Catch-up from empty | Outcome |
| --- | --- | --- |
| First version | 63 s | Never stable: Raft term 15 after 4 minutes, and a command failed with "no leader" |
| Raft isolated from the core (same packs, 240 segments per track) | | No election, but 58 cluster view changes within a minute and status requests timed out |
| Also an incremental repair scan | 56 s | Stable: restart 3.9 s, peak RSS 378 MiB, command 20 ms |

We expected the disk to be the difficulty. It was the empty directory: with no tab registered, a coordinator created millions
of repair tasks in one step of several seconds. The other router declared it dead, and both scanned again. The simulator does
not charge for CPU time, so it could not show this. Two changes followed:

1. Raft stalled with the core, for two reasons: status queries waited for the core's lock on async workers, and no idle tokio worker
   polled the sockets. Queries now use blocking threads, and a thread wakes a worker every 100 ms. We did not measure these apart.
2. The scan now creates 16,384 tasks per tick.

An uncached revision costs 4 ms, because decoding verifies the manifest and rebuilds its tree. That work and the core have since moved to
threads of their own (`abusive-clients.md`, `router-load.md`), which replaced the thread that woke a worker.

## Full churn on real routers

`full_index --tab-count N` adds tabs that have real sessions and inventories, answer challenges, and complete repair orders
after a delay without moving bytes. The first two runs failed to produce a figure. The machine's load average was about 90 on 32 cores.

| Run | Outcome |
| --- | --- |
| 12 routers, 4 million packs, 40,000 tabs arriving in 10 s | Routers declared each other dead from the first seconds of the arrivals: 500 to 1,200 view changes per 10 s, until the run was stopped after 3 minutes. Some drivers also panicked on a WebSocket write after an error, which is fixed |
| 4 routers, 1.3 million packs, 13,333 tabs, with that fix | 100 to 180 view changes per 10 s, for the 160 s until the run was stopped |

`router-load.md` has the causes and the later runs.
