# A row of 0.4.0 with the price `none` differed from its listing

**Found by** an independent model-run test of a fix.

**Symptom.** After a move, an unchanged row with only chapter prices failed with "differs in [price]".

**Cause.** The comparison required an offer.

**Fix.** `none` equals a listing without that offer.

**Cost.** None.

**Test.** `compares_values_and_not_their_spelling`.
