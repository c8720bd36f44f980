# No refund rests on a restored backup

## Problem

Two wrong refunds had been found by reading. Tests reproduced both, and five more with the same cause: a restored database moved money by what its
backup said, before the routers or Stripe had corrected that. The refund job starts after 10 s, and the round of checks takes a second for each title.

| After a restore | Wrong result |
| --- | --- |
| A pass had ended during an outage of reads | Refunded instead of extended |
| The backup had a final denial that has since ended | Running rentals were refunded at once |
| The backup had a takedown that has since ended, and no router answered | A payment was refunded as unavailable |
| A revoked rental had expired during the downtime, and another title's check ended that | Refunded, although the owner had revoked it |
| The same for the ticket of a showing that had been postponed | The ticket returned, but stayed due for a refund |
| An earlier checkout had found no seat, or paid while the storefront was down | It took the seat of a confirmed ticket, which was refunded |
| The owner had raised the number of seats | The tickets above the backup's limit were refunded |

## Refunds

A restore marks every revision as unconfirmed until the routers' leader has answered about it. Until then no rental of it is refunded, and a payment that would be
refused gets 503. A job asks first about the titles that have due refunds. Revoked rentals and earlier refusals do not wait, because nothing undoes them.
One more exception for passes in `is_refund_sendable` would have fixed only the first row.

## Seats

The options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| Replay by the time of payment | A payment without a hold can precede the one that held the last seat |
| Give every lost payment a seat | Exceeds the limit |
| Record each ticket at the routers, or in Stripe's metadata | 30,000 IDs in every check, or another request to Stripe for each ticket |
| Record only refusals at the routers | Misses the payments that the storefront never saw |
| **That, before the event is acknowledged, and replay the acknowledged events first** | Stripe lists its undelivered events, so a sale costs nothing more |

The refusal is the existing refund marker. Each checkout also names the limit that it saw. The 15 minutes after which sales resumed anyway are gone: a
showing's recovery now ends with its own sessions, so another title's pending refund no longer delays it.

## Limits

- A ticket whose event was never acknowledged, because the machine died between the commit and the reply or because another endpoint of the account failed, competes
  with the unseen payments by its time of payment. Lost holds and voucher tickets do not return.
- A lost payment for a pass that has ended before its replay is refunded.
- If the routers never return, the refunds of a restored storefront stay listed as due and must be made by hand.
- `delivery_success` was checked against Stripe's documentation, and tested only with the mock.
