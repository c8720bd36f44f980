# A restore refunded the share of a pass that had ended

**Found by** an independent model-run test.

**Symptom.** Its film was deleted after the pass's end.

**Cause.** The first fix of [restore-refunds-played-rental-of-deleted-film](restore-refunds-played-rental-of-deleted-film.md) covered only waiting and replayed rentals. A pass is extended instead.

**Fix.** For a running rental, the time that can have repaid the gap does not count.

**Cost.** None.

**Test.** `time_that_has_repaid_a_gap_makes_no_refund_of_a_deletion_within_it`.
