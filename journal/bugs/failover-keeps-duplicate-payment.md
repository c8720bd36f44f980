# With another provider, a duplicate after a failover is kept

**Found by** an independent model-run test.

**Symptom.** An order was open at the failover. Its viewer then rented the film and paid the order.

**Cause.** The event has no time, so it may repeat a payment that was admitted before the failover.

**Fix.** It is a duplicate if the viewer has paid for the same within its earliest possible period. If it came second, that is the ordinary rule. If it came first, the restore has made the viewer pay twice for the same time. A later purchase, and a voucher, prove nothing, so the payment then stays.

**Cost.** None.

**Test.** `undated_payment_is_a_duplicate_of_a_purchase_within_its_earliest_period`, and its script.
