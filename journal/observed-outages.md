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
| **Repeat the failed read; 10 s of its consecutive failures are an outage of all titles** | At most 16 further checks at a time, only while reads fail |

## Rule

A failed read starts a run for its revision, from the unanswered questions directly before it. A job repeats that read a second after each
attempt. An unanswered repetition continues the run, and a success or a leader's answer ends it. Runs are kept for at most 16 titles, which is
how many checks run at once, so no run has an unobserved gap.

## Costs

- The outage starts at its first observed failure, no longer at the loss of the leader. The time until a sample finds a missing pack is
  compensated only if the leader later confirms the loss.
- While there is no leader, one title whose data stays unreadable is an outage of all titles. That errs in the viewers' favor.
