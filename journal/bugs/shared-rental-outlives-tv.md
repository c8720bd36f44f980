# A disconnected TV kept its link to a shared rental

**Found by** an independent model-run test.

**Symptom.** It still played after 40 s. A browser with only shares also got no receipt.

**Cause.** Both queries read only the viewer's own rentals.

**Fix.** The disconnection includes shares. The receipt is open: it needs a flag for each share, which was not built.

**Cost.** One statement for each running rental.

**Test.** `disconnection_revokes_the_link_to_a_shared_rental`, and as an expected failure `known_bug_shared_rental_gets_no_receipt`.
