# Two short read failures without a leader refunded a rental that played

**Found by** a model-run review, and shown by an independent model-run test of recent changes.

**Symptom.** With 16 titles and no leader, the tabs paused twice for 5 s, 10 s apart. A rental that had played to its end was
due a refund (5 of 5).

**Cause.** A failed read counted until its own title's next check. It was the remainder of [an earlier
bug](two-short-faults-refund-played-rental.md).

**Fix.** An outage is [a run of observed failures](../observed-outages.md).

**Test.** `only_consecutive_failures_of_one_read_are_an_outage`, with simulated answers.
