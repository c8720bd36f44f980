# A start with the clock behind refunded rentals of a deleted film

**Found by** an independent model-run test.

**Symptom.** They had played to their end.

**Cause.** The loss's start followed the clock backward.

**Fix.** A rental that ends before the last successful check is never refunded, and no clock lowers the start of a denial.

**Cost.** A denial that begins while the clock is corrected from being ahead counts from the wrong time.

**Test.** `clock_that_is_behind_refunds_no_rental_that_ended_before_a_deletion`.
