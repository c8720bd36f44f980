# A disconnected TV kept its link to a shared rental

**Found by** an independent model-run test.

**Symptom.** It still played after 40 s. A browser with only shares also got no receipt.

**Cause.** Both queries read only the viewer's own rentals.

**Fix.** The disconnection includes shares, and each share has its own flag for a receipt.

**Cost.** One statement for each running rental.

**Test.** `disconnection_revokes_the_link_to_a_shared_rental` and `shared_rental_gets_one_receipt_whose_link_opens_only_that`.
