# A clock that was behind booked a payment in a closed month

**Found by** an independent model-run test.

**Symptom.** The printed month gained it, and the next one lacked it.

**Cause.** Stripe's time replaced the local one only if it was earlier.

**Fix.** The first settlement takes it in both directions.

**Cost.** None. Another provider's events have no time, and still get the local one.

**Test.** `clock_that_is_behind_dates_neither_a_payment_nor_a_change_of_shares_too_early`.
