# Where a viewer's time goes in the storefront

## Problem

30,000 viewers should load, pay and get their links within 60 s, at a p99 of 300 ms, and have the release key within 1 s. On an overloaded machine
the median viewer had waited 148 s, and nobody had counted what one viewer costs. All runs are `web/benchmarks/storefront.js`, through nginx with TLS, with flushes on.

## One viewer

A viewer sends 18 requests and receives about 410 kB. The CPU times are from 30,000 viewers in 60 s, who rent without a showing, on 12 virtual cores of an
EPYC that ran two other such benchmarks. The counts are from `pg_stat_statements`, for 4,000 ticket buyers. The bounds are estimates.

| For one viewer | Before | After | Bound, and how it is counted |
| --- | --- | --- | --- |
| Three instances | 8.4 ms, overloaded | 7.4 ms | 0.7 ms: 13 requests and 12 round trips at 25 µs, and one signature |
| PostgreSQL | 6.5 ms, overloaded | 6.0 ms | 0.7 ms: 12 round trips at 25 µs, and four row writes at 100 µs |
| nginx | 3.4 ms, overloaded | 3.7 ms | 1 ms: a handshake, 18 requests at 25 µs, and AES |
| Routers | 0.2 ms | 0.6 ms | None. Checks are shared, so their rate is bounded |
| The generator | 4.0 ms | 4.3 ms | It would not share the machine |
| Statements; round trips | 132; 111 | 90; 69 | 12 round trips: one for each read, and two for each write |
| Transactions; of those, repeated | 10.2; 1.0 | 10.4; 0.8 | 8; 0. With 30,000 viewers, 0.2 were repeated |
| Flushes | 1.9 | 1.8 | 2 without any sharing |

An overloaded run had not finished its work when the counters were read, so those figures are too low: it had committed 7.1 transactions a viewer, against 9.5.
The machines were busy, not waiting: 22 ms at 500 viewers a second are 11 of the 12 cores. The profile is flat. An instance spends a third in the kernel, 22% in libc,
mostly `malloc`, 20% in Tokio and HTTP, and 2% in cryptography. Deriving keys and signing, which were the earlier guess, do not matter.

## Changes

| Change | Gain by itself |
| --- | --- |
| nginx caches the published key | 4,000 waiting clients: a p99 of 229 ms instead of 1,348 |
| nginx caches scripts, styles and the module for 1 s | The instances' CPU fell from 8.8 to 7.2 ms. nginx's own did not fall |
| PostgreSQL: reads of a title are shared between transactions, by a tag that triggers replace. The first query is prepared | A third fewer statements. PostgreSQL's CPU fell from 7.1 to 5.8 ms, and the instances' did not change measurably |
| SQLite: read-only connections | With the cache in nginx, the median of 8,000 viewers in 25 s fell from 31 s to 0.9 s |
| SQLite: one thread runs all writes, 64 to a commit. A sample had shown a flush in progress only 4% of the time | With the next change, 11,252 viewers in 45 s had a median of 29 s instead of 37, side by side and starved of CPU |
| Purchases that wait for a check wake at once, instead of passing a mutex on | Found by reasoning. No gain was shown by itself |

Those were single runs on 4 cores of a machine with a load average of 55 to 68, so differences under 20% may be noise.

## 30,000 viewers in 60 s

The two commits ran alternately on the EPYC, with the first four changes between them. Times are the median and the p99 from arrival to link.

| Run | Before | After | The key's p99, before and after |
| --- | --- | --- | --- |
| PostgreSQL, rentals, one run | 8.6 s, 17.8 s | 1.0 s, 2.0 s. Each kind of request had a p99 of at most 262 ms | |
| Tickets, an instance killed, three runs | 11 s, 37 s. Two runs did not end within 140 s | 0.9 to 5.0 s, 25 to 39 s | 2.9 s; 601 to 775 ms |
| Tickets, PostgreSQL restarted, one run | 15 s, 44 s | 1.6 s, 27 s | 2.1 s; 673 ms |
| Tickets, no fault, one run | 34 s, 69 s | 5.6 s, 42 s | 8.6 s; 716 ms |
| SQLite, tickets, 8 cores, three runs | None ended within 140 s | 9, 14 and 49 s; 14, 27 and 86 s | 865 ms, 524 ms, and 30 s when the host withheld CPU time |

**The runs with tickets had a defect of the generator.** Its HTTP/1.1 pool kept 2.7 connections for each waiting viewer, until it and nginx reached their limit of 20,000
descriptors. In the new commit's runs on PostgreSQL, 14 to 903 viewers then gave up on a file. Three of those runs exited with an error, whose text was not kept. The check compares rentals with
links, so a viewer who gives up after paying fails it. The generator now uses HTTP/2, as browsers do. The extra handshakes also inflate nginx's and the generator's CPU above.

These later runs had 8 cores of a machine with a load average of 45 to 59, and one try each:

| Run | To the link | The key's p99 | Outcome |
| --- | --- | --- | --- |
| PostgreSQL, 29,900 seats, an instance killed | 8.5 s, 14 s | 1.2 s | No request failed. Each of 29,900 payments had its rental and its seat, and 100 checkouts were sold out |
| SQLite with one writing thread, the earlier generator | 3.7 s, 13 s | 1.2 s | All got links |
| The same over HTTP/2 | 7.9 s, 38 s | 1.5 s | All got links, after tens of thousands of refusals |
| The same, and waiters wake at once | 25 s, 65 s | 1.2 s, of those who had links | 260 payments were still refused after 40 attempts |

With 3,000 viewers in 30 s and a restart of PostgreSQL, 1,546 requests got 503, for up to 4.5 s. Each of 2,900 payments had its rental and its seat. The check has not passed
with a restart and 30,000 viewers since these changes.

SQLite is thus past its capacity at 500 viewers a second, and the spread between runs hides the effect of the last change.

## The first frame

`web/benchmarks/premiere.js`, with an instance killed 200 ms before the start, in ms after it:

| Chromiums | Key | `loadstart` | `loadedmetadata` | `loadeddata` | First frame |
| --- | --- | --- | --- | --- | --- |
| 3 on 4 cores | 14 to 28 | 84 to 97 | 107 to 121 | 212 to 238 | 222 to 239 |
| 20 on 8 cores, at a load average of 88 | 18 to 64 | | | | 578 to 1,028 |

Opening the Media Source takes about 25 ms, so creating it before the key was not built. The decoders' start takes 110 ms. Twenty browsers that start theirs on
the same few cores miss 500 ms, which says little about twenty devices.

## What stood in the way

[The next round](storefront-round-trips.md) took up most of this.

- Each statement costs about 60 µs on both sides, whatever it does. A payment has 25. Going much below that needs pipelined reads or stored procedures, and the rules
  would then be written twice or be asynchronous.
- A viewer's 18 requests are sequential, so the time to the link is 18 queueing delays on a saturated machine.
- SQLite collapses while its process uses only 2.2 cores, and the cause is not known. In those runs reads queue too, and nginx's connections to it time out. Candidates are
  SQLite's process-wide mutexes for memory and its page cache, the listener's backlog, and the repetitions themselves. In three smaller runs the log was under 7 MB, so readers did not starve checkpoints there.
- PostgreSQL still plans the lookups of a viewer's rentals and orders again for a quarter of their calls. `plan_cache_mode` was not tried.
- `malloc` is a fifth of an instance's time. Another allocator would also change the memory of every command of the same program, and was not tried.
