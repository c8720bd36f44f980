# Deadlines for PostgreSQL

**Problem.** Independent model-run tests stopped a primary's processes, killed the only synchronous standby, silenced a name server, and killed an instance's machine during a
large result. Each hung the storefront for minutes. It had one deadline for all hosts, and 60 s for any statement.

## A slow statement

| Option | Result |
| --- | --- |
| A short deadline for each statement | Fails updates of all rentals on a healthy server. Abandoned commits also keep their backends: one instance had 27. |
| Short deadlines only for `BEGIN` and `COMMIT` | Under load every connection is in the middle of a transaction when the server stops. |
| Cancel a commit that waits for the standby | PostgreSQL then shows it to other transactions, so a repeated event would be confirmed without a second copy. |
| **After 2 s, ask the same address through a new connection** | Chosen. |

If the probe gets no answer in 3 s, the statement fails, the idle connections are dropped, and the next one starts with the next host. If it shows `SyncRep`, the commit keeps
waiting in its slot, and meanwhile all writes get 503 with that cause. Slow statements share one probe, for which one of the 12 connections is reserved.

## Connecting

Each host's name and each address has 3 s, and an instance starts with the host that worked last. Connecting to all at once would be faster, but could return to
a former primary that has not been fenced. Transactions that were waiting during a failed attempt share its error instead of repeating it in turn.

## The exclusive lock

Every transaction queues behind one that waits for it. It therefore asks for 1 s, lets the others pass for 0.5 s, and gives up after 15 s.

## Results

The finders' scripts, with real PostgreSQL and debug builds, one run each:

| Fault | 0.4.0 | Now |
| --- | --- | --- |
| Stopped primary | Down for all of 100 s | Standby in use after 6 s |
| Dead primary and a silent name server | Down for 108 s | After 10 s |
| Dead synchronous standby | 65 of 65 checkouts hung; 27 backends | 65 got 503, all 22 links were issued; 6 backends |

A server that answers probes but has a hung disk still holds a statement for 60 s. Requests that wait for a connection get 503 after 10 s.

## Reads beside a held commit

A serializable read fails for as long as a commit is held that precedes a visible one in the serial order. After 3 s it asked for the exclusive lock, which that commit never grants, and the reads of all
instances queued behind it. In the finder's 15 runs, 9 refused links and 2 hung checkouts.

- After two conflicts a read takes a plain snapshot, which is what a backup sees. Doing so always would have given up serializable reads on healthy servers for nothing.
- No transaction asks for the exclusive lock while a commit of any instance is held. An instance's own count was not enough: one whose writes all conflict never has such a commit.
- Two of the 11 connections are for reads only. Eleven commits within the first 2 s would otherwise keep all of them. The cost in throughput is not measured.
- A publication can itself be the first commit that is held, and then keeps the exclusive lock. A wait for the lock therefore ends after a second. Later transactions look for a held commit first, and reads then take no lock.
  Taking none at any time was rejected: the lock orders a showing's move and the release of its key.

In one run of that script, all 60 links were issued and the slowest request took 2.0 s.

## A silent connection to a live server

The probe accepted any answer. It now also fails a statement whose backend is idle or gone in two probes in a row, unless the connection has had traffic in between.
The first idea had no such exception, and would have failed a restore that sends posters over a slow link, during which the backend is idle too.
