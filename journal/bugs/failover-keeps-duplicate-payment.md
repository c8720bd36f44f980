# With another provider, a duplicate after a failover is kept

**Found by** an independent model-run test.

**Symptom.** An order was open at the failover. Its viewer then rented the film and paid the order.

**Cause.** The event has no time, so it may repeat a payment that was admitted before the failover.

**Fix.** Open. Refusing it would judge such a payment again. Listing it as undecided was not tried.

**Cost.** None.

**Test.** `known_bug_duplicate_after_a_restore_is_kept_without_a_payment_time`.
