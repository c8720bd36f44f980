# A restore refunded a pass's other share

**Found by** an independent model-run test.

**Symptom.** 10.00 were returned instead of 5.00, after one refund had failed and been repeated.

**Cause.** The replay booked the failed refund and its repetition as successful at once.

**Fix.** It books the state before each failure, in their order.

**Cost.** None.

**Test.** `replay_of_a_failed_and_repeated_refund_of_one_share_spares_the_others`.
