# A restart of 7 s refunded rentals

**Found by** an independent model-run test.

**Symptom.** Two watched rentals were refunded, one of which had ended before the stop.

**Cause.** Downtime counted from the last heartbeat to the first check, and was a reason for a refund.

**Fix.** Downtime is repaid only in time. See [refund evidence](../refund-evidence.md).

**Cost.** The count can still be 4 s too long, which gives that much time.

**Test.** `ticket_that_ends_during_downtime_gets_the_lost_time_at_the_next_visit_within_30_days`.
