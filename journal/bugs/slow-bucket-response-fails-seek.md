# One slow response of a bucket failed a seek

**Found by** an independent model-run test of storage, with a mock bucket. It was a regression of the second fix of
[seek-burst-collapses-bucket-reads](seek-burst-collapses-bucket-reads.md).

**Symptom.** One response arrived at 50 kB/s while all others were fast, and the seek failed after 10 s (5 of 5).

**Cause.** Only a silent request was repeated, and every retry of the reader joined the slow one.

**Fix.** A request whose remainder would take over three hedge delays at its recent rate is repeated on a new connection, one at a time.
Both run for two hedge delays, and the one that is ahead is kept. Unless the repetition was three times as fast, the link is the limit,
and for 10 s only a request below a third of that rate is repeated.

**Cost.** On a slow link, one duplicate transfer of 0.6 s about every 10 s.

**Tests.** `range_cache.rs`: `slow_response_is_replaced_by_a_fast_one` and `responses_on_a_slow_link_are_rarely_compared`.
