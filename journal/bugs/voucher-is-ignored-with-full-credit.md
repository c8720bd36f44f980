# With a credit that covered the film, any voucher code got 200

**Found by** an independent model-run test.

**Symptom.** The code was neither checked nor used.

**Cause.** The reduced price was matched before the voucher.

**Fix.** A voucher is redeemed whenever the offer has a price.

**Cost.** None.

**Test.** `voucher_is_used_instead_of_a_credit_that_covers_the_film`.
