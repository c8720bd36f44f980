# A removed member's key still lists rentals and earnings

**Found by** a model-run test, as a lead that a process test then confirmed.

**Symptom.** After `member remove`, `rentals` with the removed key succeeded.

**Cause.** The storefront asked the routers about the owner only before changes.

**Fix.** It also asks before it lists rentals, and refuses if the routers say that the owner is not enrolled. A takedown
does not prevent the listing.

**Cost.** One more request to a router. If none answers within 2 s, the list is still returned, also to a removed key,
because owners need their due refunds during an outage. The summary of a listing, with its count of paid rentals, remains
readable.

**Test.** `removed_member_changes_nothing_and_rentals_continue_until_refunded`.
