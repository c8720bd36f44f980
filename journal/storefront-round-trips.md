# Taking work off a viewer's path through the storefront

## Problem

[The first profile](storefront-load.md) left SQLite collapsing at 500 viewers a second for no known reason, and PostgreSQL at 69 round trips for a viewer, against a
bound of 12. The runs below are `web/benchmarks/storefront.js` with flushes on, programs without LTO, and 8 virtual cores for everything, the generator included. The
machine's other cores had a load average of 57 to 144 and shared the disk. Each was run once, so differences under 20% may be noise.

In a collapse reads waited as long as writes, and the process used two cores. Every request but the files needs one of 8 reader threads, and holds it while it waits for
a core, so a busy machine lowers the rate of reads. That is an inference: other programs took 37% of those cores in the run that showed it. A third of the process's time was in
libc, mostly `malloc_consolidate`. SQLite's mutexes, an earlier suspect, took 1.5%.

## Changes

| Step | Change |
| --- | --- |
| 1 | Requests for a title share its description beyond 20 a second, and nginx keeps the pages and two constant answers for a second. That removes 4 of a viewer's 9 transactions and 5 of the requests that reach an instance |
| 1 | mimalloc in `blindcast`; generic plans in PostgreSQL; one query for a rental's four revocation markers; a write discards only the cached reads of its table |
| 1 | The listener's backlog is the kernel's largest, for the burst at a showing's start |
| 2 | `prefetch_rows` runs the ordinary lookups against empty results, and sends the collected queries in one round trip. `send_write` joins the next request |

A cache that always applies was rejected, because an owner's page must show a change at once. Stored procedures would write each rule twice.

12,500 viewers in 25 s, with the median and p99 from arrival to link, and the worst p99 of a kind of request, in ms:

| Version | SQLite, rentals | PostgreSQL, tickets | Instances' and PostgreSQL's CPU ms for a ticket |
| --- | --- | --- | --- |
| Before | 15,510, 26,508; 16,164, beside those other programs | 5,742, 9,071; 1,972 | 5.4 and 4.0, too low because of its backlog |
| Step 1 | 119, 218; 84 | 2,743, 3,939; 434 | 3.9 and 4.0, likewise |
| Step 2 | Does not apply | 835, 1,581; 199. Rentals: 1,463, 2,091; 289 | 3.9 and 3.9 |
| Step 2 and the rejected index change | | 369, 908; 153 | 4.2 and 4.3 |

The parts of step 1 were not measured apart. With PostgreSQL all programs need 14 to 15 ms for a viewer, or over 90% of the cores, so those latencies are mostly the wait for a core.

30,000 ticket buyers in 60 s, with the last row's programs:

| Database | To the link | Worst request | The key's p99 | Failed requests |
| --- | --- | --- | --- | --- |
| SQLite | 250, 1,412 | 786 | 602 | None |
| PostgreSQL, one of three instances killed | 1,720, 4,822 | 1,807 | 607 | None. Each payment had its rental and its seat |

`rentals` for a title with 10,000 of a million rentals, on 4 cores, as the median and maximum of nine: 186 and 239 ms before and 145 and 165 after on SQLite, and 194 and 269 before and
154 and 268 after on PostgreSQL. The allocator is the likely cause.

## A wrong guess

A ticket buyer repeats about one transaction, and a renter 0.4. The indices of held seats have one page, so sold seats were kept in them to spread the predicate locks. Repetitions went from 1.06 to 1.21,
and the change was dropped. PostgreSQL's log then showed the cause: the generator's ten viewers of one address arrive together, one check releases them at once, and each counts that address's holds. That
conflict is real, and a campus has it too. Counting outside the transaction would let one address hold more seats.

## What stands in the way

- A purchase waits for a check that starts after it, which is two writes and a read of the routers, and then for its own commit. A viewer does that twice, so on SQLite six commits
  are in sequence: checkouts had a p99 of 786 ms where reads had 19. Recording a check that changes nothing should need no commit.
- nginx takes 2.4 ms for a viewer and the generator 3. Neither was reduced: TLS handshakes and the player's 367 kB dominate.
- An owner's `rentals` still runs on SQLite's writer, and delays purchases for its duration.
- Nothing here has been measured on an idle machine. The first frame of 20 Chromiums was neither changed nor measured again; two on a busy machine took 341 and 477 ms.
