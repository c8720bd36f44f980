# Outages without a leader

## Problem

Without a leader, the storefront samples one chunk of one title about every 3 s. With 16 titles, a failed read stood for 48 s in which
nothing was known, and rules decided which later failures continued it. Each rule fixed one case and broke another:
[skipped titles](bugs/leaderless-outage-skips-unchecked-titles.md), [alternating errors](bugs/alternating-failures-hide-outage.md),
[two faults](bugs/two-short-faults-refund-played-rental.md) and [two failed reads](bugs/two-short-read-failures-refund-rental.md).

## Options

These were compared by reasoning, not by measurement.

| Option | Outcome |
| --- | --- |
| Any successful read ends the period | One intact title hides the failure of the others |
| An outage for each revision, from its own reads | Exact, but an outage that is shorter than one round of all titles compensates few of them |
| Repeat the failed read; 10 s of its consecutive failures are an outage of all titles | Built first. On real processes, one unreadable title made a refund due for another title's rental that had played |
| The same, until a read of another title succeeds | Cannot tell a title that has returned from one that never failed, unless it was read in between |
| **An outage for each revision, and any failed read starts checks of all titles with running rentals** | Assumes nothing. About 8 checks a second, only while reads fail |

## Rule

A failed read starts a run for its revision, from the unanswered questions directly before it. A job repeats that read a second after each
attempt. An unanswered repetition continues the run, and a success or a leader's answer ends it. All runs under 10 s are repeated at once, so no gap can
join two short faults. Longer ones wait for the round of rented titles, which starts with the rentals that end soonest. The database marks
the revision, so the outage survives a restart, and overlaps with an outage of all routers without counting twice.

## Costs

- The outage starts at its first observed failure, no longer at the loss of the leader. The time until a sample finds a missing pack is
  compensated only if the leader later confirms the loss.
- With N rented titles, an outage's start and end are found up to N / 8 s late. It is now [repaid from the round's start](bugs/outages-are-undercounted.md). Before that, on real processes with 60, a pause of all tabs for 40 s
  extended each rental by 32 to 41 s, and two pauses of 6 s extended none.
- An outage of reads that the database refuses waits in memory, so a restart on a full disk loses it.
