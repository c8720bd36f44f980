# Purchase gets other revision

Found by an independent model-run test of the storefront. A viewer paid for a film with a French dub and got the
revision without it; another lost a rented dub.

**Cause.** A version was dropped once another one had the same cut, whatever its tracks.

**Fix.** A version replaces another only for the rentals that it preserves, and an offer counts as rented only if the
rented revision has all of its tracks.

**Cost.** A viewer may have two versions, and can pay for the second.

**Test.** `each_rental_keeps_the_tracks_that_were_on_sale`.
