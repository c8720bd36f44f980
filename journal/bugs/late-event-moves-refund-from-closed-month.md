# A late event took a refund out of an ended month

**Found by** an independent model-run test.

**Symptom.** The month's net rose after a repetition with `currency`, or a wrong payment of the refund's amount.

**Cause.** The later of two equal events was kept, and a refund that moved to another payment left no counter-entry.

**Fix.** A repetition keeps the first time. A refund that leaves a payment is reversed, and booked for the other, at the present
time.

**Cost.** None.

**Test.** `equal_refunds_count_once_for_each_event_id_at_the_time_of_its_first_delivery`,
`refund_that_turns_out_to_be_a_later_payments_leaves_its_month_unchanged`.
