# A restart of 12 s refunded a whole premiere

**Found by** an independent model-run test.

**Symptom.** Stripe refunded 20 of 20 watched tickets, which had lost their last 2 s.

**Cause.** Any rental that ended during an outage was due a refund, and all tickets end in the same second.

**Fix.** Such a rental keeps the lost time for its next link. See [refund evidence](../refund-evidence.md).

**Cost.** A viewer who loses the end of a rental gets time and no money.

**Test.** `ticket_that_ends_during_downtime_gets_the_lost_time_at_the_next_visit_within_30_days`.
