# One unanswered PUT failed an upload

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** The only archive's bucket received one PUT of 3 MB and never answered it. The upload failed after 180 s (2 of 2).

**Cause.** A PUT's timeout allows for the slowest link, and exceeds an upload's 180 s for any pack over 2.3 MB.

**Fix.** A pack's PUT is repeated on a new connection after 30 s, or twice the usual duration, while the first continues. One repetition
runs at a time, for as long as the delay before it, which then doubles.

**Cost.** On a link where writes take over 30 s, one duplicate transfer at a time until the usual duration has adapted. A deletion still
waits for all earlier writes. A bucket that applies an abandoned PUT after the pack's deletion keeps an unused object.

**Tests.** `write_hedge.rs`: `unanswered_writes_are_repeated_on_new_connections` and `slow_writes_are_not_aborted_and_stop_being_repeated`.
