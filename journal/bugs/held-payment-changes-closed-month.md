# A held payment entered a month whose statement was printed

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** The statement lacked the payment, and gained it when the owner published again, so no payout had it.

**Cause.** A released payment is booked at its own time, and the statement did not wait for it.

**Fix.** An ended month has no statement while one of its payments is held. Counting held payments would need the shares of
a title that the database lacks.

**Cost.** That statement waits for the owner, a refund, or 7 days.

**Test.** `ended_month_has_no_statement_while_one_of_its_payments_is_held`.
