# A share's refund counted too low after a reordered event

**Found by** an independent model-run test.

**Symptom.** The statement paid out 4.00 of 3.00.

**Cause.** A later partial refund was divided among all shares first, and the share's event, without an amount, took only the rest.

**Fix.** Another provider's refund that names no share is borne first by those that are not due.

**Cost.** None.

**Test.** `refund_of_a_due_share_counts_in_full_before_and_after_a_later_partial_refund`.
