# One start with the clock ahead refunded every rental

**Found by** an independent model-run test.

**Symptom.** After 15 s with the clock three days ahead, 5 of 5 rentals were refunded and revoked.

**Cause.** The gap since the last heartbeat counted as an outage in which they had ended.

**Fix.** They keep their remaining time, and only monotonic time counts toward a refund. See [refund
evidence](../refund-evidence.md).

**Cost.** Rentals that outlast the wrong clock gain its offset.

**Test.** `start_with_the_clock_ahead_refunds_nothing_and_keeps_the_remaining_time`,
`only_the_monotonic_time_between_the_leaders_answers_counts_as_unavailability`.
