# Rentals

## Problem

A rental must expire without cutting off a film that has started, be revocable, and survive a crash. Routers see only tickets, and a
reader holds one ticket per title. These options were compared by reasoning, not by measurement.

## Grace

| Option | Cost |
| --- | --- |
| Short tickets, renewed by the player while it plays | A storefront outage stops every film in progress, and the player's claim to be playing cannot be checked |
| A ticket that expires with the rental | Cuts off the last scene |
| **A ticket that outlives the rental by the film's duration, and no new link after expiry** | A page that stays open can seek freely for that long |

The viewer already holds the keys, so the extra time gives away nothing that they could not have saved.

## One link for several rentals

A viewer with a chapter and a subtitle track gets one link for both, which expires with the earlier rental; the player then asks again.
Revoking a rental must revoke every ticket that covered it. With random ticket IDs, each page load would add a database row and
later an entry in the replicated denylist. The ID is instead a hash of the set of rentals: a reload adds nothing, and the set that
remains after a revocation has an ID that is not on the denylist. Revocations are queued in the same transaction and retried, so a
refund during a router outage is not lost.

## Who may publish, and takedowns

The storefront keeps no member list and no copy of the takedown list. It opens the title at a router with its own ticket, as a viewer
would. One answer covers enrollment, deletion, takedown and a revoked delegation, and cannot drift from what the routers enforce.

## Payments

Idempotence is keyed by the order, not by the event ID, because a provider may report one payment in several events. A refund that
arrives before its payment marks the order, so the late payment starts no rental.

## A trap

Cookies ignore ports. On a local cluster, a storefront at `127.0.0.1` would send its session cookie, which yields keys, to the routers
at `127.0.0.1`. `cluster` therefore addresses the storefront as `localhost`.

## Refunds of stacked rentals

A second payment stores an expiry of two periods. A review found that refunding the first payment left that expiry alone, so a viewer
could pay for ten periods, refund nine and keep all ten. A revocation now subtracts its unused period from the later rentals. A ticket
covers all active rentals instead of the latest one of each offer, so the link with the longer expiry is revoked as well.

## Paying twice, and paying for nothing

Use of f7a573d found that a late webhook, the Back button, a price change, blocked cookies or a deletion each cost a viewer money or a
voucher. All had one cause: the page decided what could be bought, from a state that was out of date. These options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| Refresh the page more often | Narrows the race and leaves it. Kept only so that the page is current |
| Send the viewer to the provider again with the same order | A provider without idempotence charges twice, and its second event looks like a repeat, so nobody would notice |
| **Decide in the order's transaction; mark a payment that still gives nothing as due for a refund** | A viewer who abandons a payment page needs one more click, "I did not pay". With Stripe that click expires the session first |

A second payment used to extend the rental. No page offered that on purpose, so it is now a duplicate. Vouchers still extend.

## Rentals across revisions

| Option | Outcome |
| --- | --- |
| Move every rental to the new revision (f7a573d) | "Chapter 2" changes its content |
| Map chapters by title | Titles repeat, and a chapter may have been shortened |
| Never move a rental | Corrected subtitles do not reach those who paid |
| **Move a rental only if it loses nothing** | A viewer can hold two versions, so the page lists them |

The cut fingerprint alone was not enough: swapping two chapters of equal length changes no time. A title that moves to another
chapter therefore also counts as a recut. A swap that keeps both the times and the titles in place cannot be seen in the metadata.

## Ticket IDs, again

The hash of the set of rentals needed a write whenever one of them expired, so a full disk stopped viewers who had paid. A viewer's
rentals of a title now share one random ID, which changes only at a revocation. Issuing a link writes nothing. The same ID proves that a
page had a link in time, which moved the grace period from the player to the storefront: the player used to choose between its old link
and a new one, and lost the film when it took the new one for a subtitle or a retry.

## Stripe

The storefront makes four API calls, through the HTTP client that it already has. Stripe's units differ from ISO 4217 for ISK, MGA and
UGX, so it has its own table. Its documentation lists UGX both ways; the table follows the worked example, 500 for 5 UGX. The order ID is in
the PaymentIntent's metadata, which Stripe copies to the charge, so a refund that overtakes its payment needs no look-up.
