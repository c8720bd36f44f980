# Lost new cut blocks intact rentals

Found by an independent model-run test of the clients. While the revision on sale was lost, a renter of an intact
earlier cut got status 410.

**Cause.** That of [new-cut-cancels-lost-rental-refund](new-cut-cancels-lost-rental-refund.md).

**Fix.** The link and the title's page depend on the viewer's own versions. The page has no offers meanwhile. One lost
pack still makes its whole revision unavailable.

**Cost.** None.

**Test.** `loss_of_a_revision_affects_only_its_own_rentals`.
