# A lost version's rental blocked a new purchase

**Found by** an independent model-run test of the storefront.

**Symptom.** A dub was lost, and the owner put a revision without it on sale. A renter of the lost version got 410 from
the title's page, and "Your rental already includes this" from the checkout.

**Cause.** A rental counted as covering the revision on sale although its own did not play. That also made a payment a
duplicate, and delayed a voucher's period.

**Fix.** A revision that does not play substitutes for no other. The page shows the offers beside the unavailable
rental.

**Cost.** If the lost version returns, the viewer has both rentals, and the first one's refund is withdrawn.

**Test.** `renter_of_a_lost_revision_can_rent_the_one_on_sale`.
