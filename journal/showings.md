# Showings, seats and rentals that wait

## Problem

A cooperative could not hold a premiere: a ticket played at once, and its 48 hours started with the payment. The rules of compensation, restores and
revocation took four releases to get right, so a ticket had to reuse them. The options were compared by reasoning unless a figure is given.

## Tickets

| Option | Outcome |
| --- | --- |
| A new scope with its own table | Needs every rule of refunds and restores again |
| Showings beside ordinary rentals of the title | "Nobody gets a key early" would depend on each rental, and a renter could not buy a ticket |
| **A ticket is a rental of the film that starts later, and the title has no other rentals** | One condition in `issue_access` withholds all links. A title with running rentals cannot get a showing |

A cancellation unlists the title. Otherwise the unreleased film would be on sale at that moment.

## A later start is a delay

The heartbeat files already keep each rental's `delay_s` and `extension_s` across a restore. A ticket's wait, and the 30 days in which a rental waits
for its first link, are therefore stored as such a delay, which a move changes and a first link removes. No file format changed, and a restore
recovers a lost start. It even recovers a lost move, from the times of the backup's tickets. A flag says that a rental still waits, because a clock that
steps back would otherwise make a running rental look as if it did. A link whose write fails on a full disk lasts one period from then.

## Moves and cancellations across a restore

A restore put a canceled premiere back on sale. Without a ticket in the backup, it also returned a moved one to its earlier time.

| Option | Outcome |
| --- | --- |
| A record for each showing in the heartbeat files | Up to 3 s late, and lost with the machine |
| Infer the cancellation from the tickets' refund markers | Needs a ticket in the backup |
| A new command in the routers' catalog | A stored format and a wire message for 16 bytes |
| **A marker in the title's revoked rental IDs: a MAC, the number of moves and the new start** | The routers already keep that set, and each check merges it |

The marker is sent before the owner gets the reply, and stays queued if that fails. A publication merges the set first, so its number of moves is the highest.
Purchases wait for a check. Reads and the release key do not, so they follow the backup until a router has answered about the title.

## Seats

A counter or a `count(*)` conflicts with every concurrent purchase. Each seat is a row, and a purchase takes a random free one. Refusing an address's
eleventh checkout would refuse a campus, so that checkout goes on without a hold.

## The ticket in the waiting room

The first design gave a ticket for the opening minute only. Each player would then replace it at the start, and wait for a router's answer: 30,000 in a
second, where a router takes about 600. The waiting room now gets the link's own ticket. It yields ciphertext that the viewer may read later anyway, and a cancellation
revokes it. The start thus needs no router, which a test shows by pausing all routers and tabs.

## The key

| Option | Outcome |
| --- | --- |
| A long poll or an event stream | Holds 30,000 connections between nginx and the instances, all of which an instance's death breaks at once |
| nginx's cache with `proxy_cache_lock` | Waiters poll that lock every 500 ms, which is the whole budget |
| **Each page asks at the start by the storefront's clock, and an instance holds a request that is under a second early** | One round trip, on a connection that the page's polls have kept open |

A showing cannot move in its last 10 s, and publications take the exclusive lock. An instance that has read it in that time releases the key by its
monotonic clock, without the database. The URL has a hash of the key, so no cache can serve the key of another start.

## The first frame

One run of `web/benchmarks/premiere.js`: 20 Chromiums on 12 shared cores at a load average of 66, with one of two instances killed 200 ms before the start. The key
arrived after 14 to 38 ms, and the first frame after 404 to 609 ms, 11 of them within 500. After 10 s all were within 0.7 s of the common position. With 2 browsers
the first frames took 265 and 326 ms. [A later run](storefront-load.md#the-first-frame) breaks that time down.
