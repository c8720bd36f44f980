# A start with the clock behind refunded rentals of a deleted film

**Found by** an independent model-run test.

**Symptom.** They had played to their end.

**Cause.** The loss's start followed the clock backward.

**Fix.** A rental that ends before the last successful check is never refunded, and no clock lowers the start of a denial.

**Cost.** See [clock-ahead-cancels-deletion-refund](clock-ahead-cancels-deletion-refund.md).

**Test.** `clock_that_is_behind_refunds_no_rental_that_ended_before_a_deletion`.
