# An outage without a leader never ended

**Found by** an independent model-run test of [an earlier fix](leaderless-outage-consumes-rentals.md), which caused it.

**Symptom.** A rental that was bought and played after the tabs had returned was due a refund.

**Cause.** Only a current answer ended the outage, and the test no longer covered a recovery without a leader.

**Fix.** It also ends once every failed read has succeeded. A check repeats the chunk that failed. With a new random chunk instead, cached
ones ended an outage early, and 44 of 60 s were compensated.

**Cost.** With many titles, the end takes one round of checks.

**Test.** `rental_is_extended_only_for_the_leaderless_time_without_data` covers that recovery again, and fails if only a current answer ends
the outage.
