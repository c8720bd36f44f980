# A read-only copy that took over repaid no downtime

**Found by** an independent model-run test.

**Symptom.** A rental lost its last 25 s.

**Cause.** The copy recorded heartbeats although it served nobody.

**Fix.** Its heartbeat does not advance, and the takeover starts an outage from there.

**Cost.** Rentals also get the time in which the other database served them.

**Test.** `database_that_takes_over_repays_the_time_in_which_it_was_read_only`.
