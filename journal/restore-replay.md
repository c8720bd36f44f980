# A restore replays

## Problem

A restore settled Stripe's payments like new ones, by the state at the replay. It refunded a second rental of one film as a duplicate, a film during a
takedown of 5 s, an ended pass, and anything whose pass or revision the backup lacked. In the tests, 6 of 6 such watched purchases were refunded.

## Options

| Option | Result |
| --- | --- |
| Judge as of the payment's time | Needs the history of offers and denials, which is what the restore has lost |
| Record each admission at the routers | A Raft write for every sale, and 30,000 IDs for a premiere |
| Admit what Stripe lists as acknowledged | One list for each repeated event, and an acknowledgment does not say whether the payment was admitted |
| **Record each refusal at the routers, and admit the rest** | Chosen. Refusals are rare, and had a marker for limited showings already |

If a marker is lost too, the viewer gets a rental instead of a refund. So does a payment from the downtime that a first settlement would have refused.
A canceled showing, a confirmed deletion, refunded credit and a full showing still refuse, because each is a record.

A replayed rental starts anew. Its first link is unknown, and where the length of an outage is unknown, the viewer gets time.

## What the backup lacks

- A pass is in the session's metadata: 100 films take 7 of Stripe's 50 keys.
- A revision needs its header and the title key. The routers give the header for the session's root, and the key is the present one unless it was rotated.
  Putting the key into Stripe's metadata was rejected.
- Anything else is held, for 7 days of uptime instead of the clock. It has its own table, because an order needs a title.

The property test showed that a rebuilt revision can be newer than a deletion which the backup's revision has suffered, so a publication retires only
the revisions up to the one on sale.

Reading showed that a payment was also judged again without any restore, when the refund that had ended its rental turned out to be another payment's. That
now takes the replay's admission too.

For vouchers' seats, reserving one for each unused voucher needed no marker, but 1,000 printed vouchers would have stopped a showing's sales after
each failover. Only tickets with a limit get a marker. One for every voucher would also keep them from working twice, but batches have up to 100,000, and
routers send the set to every tab.

## Detecting a rollback

PostgreSQL's last commit could be remembered only in an instance's file, which a new instance lacks. An unlogged table is emptied by a failover, but
also by every crash. The database therefore stores its system identifier, its timeline and its table's OID. A failover without any loss then counts as a
restore, which costs little now that a restore judges nothing.

## The clock at the restore, and losses without a date

Three bugs came from storing one reading of a clock that was ahead, as the end of a lost interval or of a rental.

| Option | Result |
| --- | --- |
| Lower every stored time that is ahead of the clock | One start with the clock behind would then do permanent harm instead |
| Ask the routers for the time | They often share the machine |
| **Decide by rows, and compare a rental's own expiry with the present clock** | Chosen. A wrong verdict ends with the wrong clock |

The routers do not say when a title was deleted. If that was within the lost interval, a replayed or waiting rental may have played to its end, or never.
Refunding after 7 days, as for a held payment, would only delay a wrong refund, and silence would lose a purchase, so such a payment is listed as undecided.
Once the title has been seen to play, the new time counts. Otherwise each failover would exempt every waiting rental from refunds for up to 30 days.

Wrong guesses: the list was first a query, and the property test showed that a publication moves rentals out of it. A replay first refused a payment
for a deleted title, which refunded a played rental if its event came late. And the first rule forgot that passes and a former machine's rentals are extended.
