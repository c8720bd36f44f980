# A second payment of the same amount was dropped

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** No refund became due for it.

**Cause.** Another provider's events did not name their payments.

**Fix.** The optional field `payment` does. A new `webhook-id` alone is no evidence of a payment: an adapter that resends events
after a restore would make refunds due for money that never came.

**Cost.** Adapters without the field must still accept one payment for each order.

**Test.** `second_payment_of_the_same_amount_is_due_a_refund_that_ends_no_rental`.

Without the field no fix exists: a second payment and a resent event are the same bytes. See `known_bug_second_equal_payment_without_an_id_is_dropped`.
