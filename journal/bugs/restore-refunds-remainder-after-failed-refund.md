# A restore refunded the rest of a payment

**Found by** an independent model-run test.

**Symptom.** A partial refund had failed and been repeated.

**Cause.** That of [restore-repeats-share-refund](restore-repeats-share-refund.md).

**Fix.** The same.

**Cost.** None.

**Test.** `replayed_failure_of_a_partial_refund_keeps_its_month_and_ends_no_rental`.
