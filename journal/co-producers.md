# Co-producers

## Problem

A film often has two producers, and the only way to let both manage it was to share the root secret, which opens every film of that member for good.
The options below were compared by reasoning, not by building them.

## Where the rights live

| Option | Outcome |
| --- | --- |
| Delegate the title key to the co-producer, as to a storefront | Works before a publication, but needs an encryption key for each member and a place to deliver it. Routers would have to store another member's notes. Removal cannot take back the key of later revisions in the epoch |
| **A list at the storefront, which has the title key already** | No change in routers or the catalog. The film must have been published once, and screeners are of the version on sale |

The storefront has no list of members. Each request therefore carries an expired delegation of no title, and the routers' `CheckOwner` says whether its signer is enrolled.
Vouchers and passes stay with the owner, because they outlast a removal, and a consent binds the owner's other films.

A co-producer's screener is a ticket for two rental IDs: its own, and one for the member's grant. One revocation thus ends all of a member's screeners, also those
that a restore has lost. Only its creator can copy a link, which would otherwise outlast the removal of whoever copied it.

## Dividing the money

| Option | Outcome |
| --- | --- |
| An order for each recipient, as a pass has for each film | Each purchase writes more rows, and the rules of refunds would apply to parts that have no rental |
| The month's earnings by the shares at its end | An owner could remove a co-producer on the last day |
| Round each payment | Always rounds the same way at one price: 33% of 3.50 loses half a cent each time |
| **A log of changes, and the statement groups payments by the change before them** | A purchase does nothing new. Each group is rounded once a month, and a refund is in its payment's group |

A change starts with the next second, so it cannot reach a payment that is already recorded.

## Restores

Owners repeat a lost `publish`, but that is not enough here: a removed member would regain the rights, and a repeated change could not reach the payments in between.
Each change is therefore six IDs in the title's set of revocations, as the move of a showing is one. The routers confirm them before the owner's request succeeds,
and each request of a co-producer first merges that set. The member's key is encrypted and authenticated in them. With encryption alone, a router that knew the key could
flip its bits into its own, and get a screener after a restore.

## Limits

- A restore loses the name of a co-producer who was added since the backup, and the rows of later screeners. The owner can revoke those by their links, or by removing the member.
- Routers can count a title's changes, and read their times and shares.
- A co-producer's requests need the routers' leader, also for reports.
- The storefront does not ask whether the key that an owner enters is a member's. Its checksum catches typing errors, and `co-producer titles` confirms it.
