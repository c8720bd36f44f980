# Revoking rentals instead of links

## Problem

Up to 0.3.0, routers revoked ticket IDs. A link covers several rentals, so the storefront recorded which IDs had covered which rental, and
renewed the IDs of the remaining ones. A restore loses those records. 0.3.0 therefore put the time into each ID and revoked the lost
interval. That guess [missed links](bugs/revocation-misses-unrecorded-link.md) of a wrong clock, and
[locked out renters](bugs/restore-interval-locks-out-renters.md) whose database did not know of the interval. It needed five tables.

## Options

These were compared by reasoning, not by measurement.

| Option | Outcome |
| --- | --- |
| Renew the ID of a rental that routers call revoked | Closes the lockout only, and needs a question to the routers for each link |
| Short tickets that the player renews | Needs no revocation, but a storefront outage stops every film |
| **Tickets name their rentals, and routers keep the set of revoked ones** | A second version of claims and links, and 16 bytes for each rental in a link |

## Decisions

**Versions.** A ticket's encoding starts with its version, which is also the link's first byte. Version 1 thus keeps its bytes and
digests, and owners still issue it. Version 2 wraps the same claims under another signature domain.

**Earlier links.** A delegate's ticket of version 1 may cover any rental. Routers refuse it once the catalog has any revoked rental or
interval of that delegate and title. That is a lookup, so stored logs and snapshots need no rewriting. The upgrade sends no revocation for
rentals whose tickets were already revoked, because that would stop every earlier link at once. The storefront's own checks use version 2
with no rental.

**IDs.** A paid rental's ID is a keyed hash of the order's ID, not of Stripe's session: the order's ID returns with Stripe's record, and
exists with other providers too. A refund of an order without a rental revokes that ID, because a restore may have lost the rental. If a
refund turns out to be another payment's, the order's second rental takes the next ID of a sequence. Migrated rentals without an order
hash their row ID and `record_tag`, which no later change alters.

**Merging.** Each check returns the routers' set. The storefront ends the rentals that only the routers know to be revoked, and sends again
what only it knows. A restore of either side thus needs no command.

**A trap in merging.** The storefront revokes a rental before it asks Stripe for the refund. If that request has failed and a backup is
restored, a plain merge would end the rental and forget that its refund is due. Such a rental is therefore also revoked under the complement
of its ID. A flag in the catalog's command was rejected, because routers should know nothing of payments. The two revocations are separate
requests, and were first sent concurrently, so a restore between them could forget the refund. The marker is now confirmed first, because it
implies the other. An ID without a marker thus proves that no refund was due, which undoes one that a restore's downtime has made due. A refund
that fails after it has ended its rental adds the marker too.

**Merging without a leader.** Only the leader's answer first had the set. A storefront that was restored without a leader thus kept naming a
revoked rental beside a valid one, and gave a repeated free claim a revoked ID. On real processes the link was still the revoked one after 120 s.
A check that has no current answer after 500 ms now also sends `ListRevokedRentals`, which any router answers from its own copy. The set only
grows, so an outdated copy is safe to add, but says nothing about what the routers lack. Opening a probe ticket for each rental was rejected:
it cannot tell a revoked rental from a revoked delegation.

**Replaced rentals.** If a refund turned out to be another payment's, the routers had only the revocation of the order's first rental. After a
restore, events that were repeated in another order never took that path, so the payment had neither a rental nor a refund. The replaced ID is
now revoked under a second marker, and an order's rental has the first ID without one. Reusing the refund marker was rejected, because the
viewer would lose a rental that was paid for, and its link could not be revoked.

**A replacement marker that never arrived.** It reaches the routers with the next run of the revocation job. A restore before that left the
rental revoked, because the routers' set could not tell a refund's revocation from an owner's. Delaying the webhook's answer until the marker is
confirmed does not help: the repeated events still arrive in any order. Deriving the ID from the set of events alone would undo owners' revocations.
A refund event now sends a third marker before the rental's ID. A rental with that marker is replaced once the refund is assigned to another payment.

**Lost rentals.** Free and voucher rentals first had random IDs, so a voucher that was redeemed again after a restore left a link that nobody
could revoke. Their IDs are now derived like an order's. An order's ID starts with 32 bits of its title's, so another provider's refund of a
lost order finds the title in which to revoke it.

## Bounds

- A router looks up each rental of a ticket for each request, so a ticket names at most 2,048, and further purchases are refused. If a
  merge of viewers exceeds that, the newest rentals wait.
- A check's answer has 16 bytes for each revoked ID of the title: 240 kB after 15,000 revocations. With 10,000, a voucher's check over loopback took
  12 and 24 ms in two runs (medians of 9, on a loaded machine), against 2 and 4 ms with 5. Sending those 10,000 took 18 and 35 s.
- A free or voucher rental that a restore has lost has no row to revoke until it is claimed again. 0.3.0 stopped it with the
  title's next revocation, together with the links of all paying viewers of that interval.
