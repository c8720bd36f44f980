# The upgrade canceled the refund of a rental that ended during it

**Found by** an independent model-run test.

**Symptom.** Its title was taken down, and later deleted.

**Cause.** The migration withdrew the tentative refund, and recorded no confirmed loss.

**Fix.** It records that loss.

**Cost.** None.

**Test.** `upgrade_keeps_the_claim_of_a_rental_that_ends_in_a_takedown_before_the_next_check`.
