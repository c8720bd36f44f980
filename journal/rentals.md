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
