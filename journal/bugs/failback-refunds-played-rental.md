# A former machine refunded a rental that had ended on its successor

**Found by** an independent model-run test.

**Symptom.** It had extended the rental by its own downtime, and then saw a deletion.

**Cause.** That of [restore-refunds-ended-pass](restore-refunds-ended-pass.md).

**Fix.** The same.

**Cost.** None.

**Test.** `time_that_has_repaid_a_gap_makes_no_refund_of_a_deletion_within_it`.
