# Refunds only on evidence

## Problem

Refunds were repaired in two releases in a row, and independent tests then found five more ways to refund rentals that had played: a restart of 12 s
at a premiere's common expiry (20 of 20 tickets), one of 7 s, a clock three days ahead (5 of 5), a restore on a new machine (10 of 10), and an
instance without routers. All had one rule behind them: time without a record of service was an outage, and a rental that ended in an outage was
refunded. Nine statements wrote `refund_reason`, and a due refund could be tentative, withdrawn, or waiting for five different conditions.

## Options

| Option | Result |
| --- | --- |
| Exempt tickets, as passes were | Fixes one of the five. It would have been the third exception |
| Refund only a loss of some part of the period | Needs a tuned constant, and a wrong clock or a restore loses the whole period |
| Hold refunds until an operator confirms them | The operator knows no more than the storefront |
| **Refund on named evidence, and repay all else in time** | Chosen. A wrong guess then costs time, which is free |

`decide_refund` is the only writer, and stores the evidence. A due refund is sent at once. The time between two answers of the leader counts toward
30 days only up to the process's monotonic time, so neither a clock nor downtime supplies it.

Owed time reuses the rental that waits for its first link: its start moves 30 days ahead, and its period becomes the lost time. Links, the grace period,
the pages and the heartbeat files already handled that. A separate balance would have needed each of them again.

Deleted: the detection of a return to 0.2.0 and its two files, the arithmetic that subtracted one restore's compensation from another's and its three
columns, the job that checked titles at each expiry, and the waiting rules of a refund. Each existed only to avoid a wrong refund. The heartbeat files stay.
Without them every restore would restart all rentals that had begun since the backup.

## Wrong guesses

The property test now also fails on a refund without evidence. With 50 to 80 seeds it, and the test of repeated restores, found these in the first draft:

- Owed time that had been started looked like a rental that had never played, so 7 s of a takedown refunded a watched ticket.
- A replayed rental looked unplayed too, although its links were lost with the database.
- A rental whose whole period fell into an outage, in which its title was deleted, got neither time nor money. It is now refunded.
- The arithmetic for repeated restores gave a rental that ended before it started.

One was seen by reasoning: if owed time counted as running, deleting a film a week after that restart of 12 s would again refund the premiere.
So it is never refunded, and a viewer can lose it by a deletion.

Another independent test showed that `NotFound` was no evidence either, because a restored catalog gives it too.
