# Storefront instances on PostgreSQL

## Problem

The storefront was one process with one lock. It refused a third of 15,000 viewers in a minute, because each transaction verified and decrypted
the revision again, and its machine's death stopped all new viewers. The rules of money are about 150 synchronous queries, with tests in virtual time.

## The library

These were compared by reasoning, not by measurement.

| Option | Outcome |
| --- | --- |
| `sqlx` with its `Any` driver | Makes every rule and test asynchronous, and still leaves the dialects to the caller |
| Diesel or SeaQuery | Rewrites each query in a builder, including the `UPDATE ... FROM` of the compensations, which neither expresses for both |
| **`rusqlite` and `tokio-postgres` under one trait of four methods** | The queries stay SQL text. PostgreSQL gets SQLite's `min`, `max`, `iif` and `instr` as inlined functions |

`least` and `greatest` ignore NULL, and the loss of a rental depends on `min` being NULL. Months are computed in Rust. FTS5 had no counterpart,
and each search already scanned every title for a substring, so both databases now scan normalized words; a rank by field replaced BM25.
A backup is a SQLite file with either database, so one generic copy serves the backup, the restore and the move, and old backups need no second set of migrations.

## Concurrency

One lock for all writers would allow one purchase per 25 round trips and a flush. Transactions are therefore serializable and optimistic, with these changes:

- Each rental advanced two counters in the row `clock`, so all purchases would conflict. Its record's index is now a sequence. Its `loss_sequence` is
  that of an open batch, which the next heartbeat closes. The heartbeat file is written after the commit, so it is never ahead of the database.
- Every transaction takes a shared table lock before its snapshot. After losing for 3 s it takes that lock exclusively, so a compensation of 30,000 rentals
  cannot starve. An advisory lock would not do: its `SELECT` takes the snapshot before it waits.
- Sequential scans are off, because a scan of a small table conflicts with every insert, and a prepared statement keeps its plan.
- A transaction remembers its reads until its next write. The rules ask for the title and the viewer's alias many times.
- Verified revisions are cached by a random tag in their row. An ID would name another revision after a rollback or a restore.

## What was one process's memory

| State | Now |
| --- | --- |
| The mutex around Stripe's list of refunds | A version in the order's row: a list is stored only if none was stored since it was requested |
| "No router answers me" | An outage starts no earlier than the last heartbeat of any other instance. Failed reads count only since another last reached the leader |
| Refunds, reconciliation, pruning, clock corrections | Lease rows. A session's advisory lock would stay with a paused process |
| The heartbeat file | Each instance writes a complete one. A table would be rolled back by PostgreSQL's own restores |

A backup's snapshot was first `DEFERRABLE`. It then waited for a writer, which the test of `statement` showed. A plain snapshot is what a crash would leave.

## What the first load runs found

They had 1,200 to 2,400 viewers at 100 to 150 a second, on a machine with a load average of 75 to 100 on 32 cores, so only their causes count.

| Finding | Change |
| --- | --- |
| 2,301 conflicts for 3,600 writes. On an empty table the planner chose the title's index over the viewer's, so each purchase read all others | `title_id || ''` in those lookups |
| The foreign key of `orders.rental_id`, and a start by `id`, read the last page of the index to which every purchase appends | No such key, and a start by the random `public_id`. Found by reasoning; not measured alone |
| With flushes on, checkouts took 4 to 6 s at the median. Slow commits overlap more, and six conflicts were enough for the exclusive lock | That lock only after 3 s. With the changes above, 0.23 s at half as many viewers again |
| nginx used 18 s of CPU for 1,200 viewers, in big-number arithmetic: it offered only TLS 1.2, and took the client's curve | TLS 1.3 and two fast curves: 6 s |
| Each purchase asks the routers, so checks ran back to back with three transactions each | At most one check of a title in 20 ms |
| A viewer now costs three writes, and a flush took 1.9 ms, which bounds SQLite at 175 viewers a second | Transactions that wait for each other share a commit, as savepoints. If it fails, each runs again alone |

Predicate locks cover index pages, so conflicts stay frequent while the tables have few pages: 3,737 for 7,200 writes in the run of 2,400.

## 30,000 viewers

One run each of `web/benchmarks/storefront.js --seats 29900 --fault instance`, with PostgreSQL's flushes off, because builds kept the disk busy. Everything
ran on 12 cores that other programs used too.

| Arrival | Load average | Result |
| --- | --- | --- |
| 60 s | 74 | Overloaded: a median of 148 s to the link. nginx answered about a million requests with 502 |
| 150 s | 49 | Each kind of request had a p99 of at most 211 ms. From arrival to the link, a median of 185 ms and a p99 of 1.7 s. The key had a median of 1.4 s and a p99 of 2.0 s |

In both, 29,900 payments had 29,900 rentals with a seat each, and 100 checkouts were refused as sold out. The 502s are put down to nginx marking every
instance as down after one failure each; its error log was not kept. Each instance is now a `backup` server too, which only the second run had, so that is not shown to help.

The second run took about 9 ms of the instances' CPU and 5 ms of nginx's for each viewer, besides PostgreSQL and the generator. 500 viewers a second thus need more than those 12
cores. nginx answered 413 requests for the key with 500, probably at the machine's limit of 20,000 descriptors for each worker, because all requests went upstream at once.
A cache in nginx without `proxy_cache_lock` would answer all but the first of them.
