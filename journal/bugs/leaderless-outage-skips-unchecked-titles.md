# An outage without a leader skipped most titles

**Found by** an independent model-run test of the first attempt at [another fix](leaderless-outage-consumes-rentals.md).

**Symptom.** With 30 titles, an outage of 70 s extended no rental.

**Cause.** Each revision needed two failed reads of its own, and was checked only every 90 s.

**Fix and cost.** Those of that fix's second attempt.

**Test.** `one_failed_read_of_each_of_several_titles_is_an_outage`, with simulated answers. It fails if each revision's first failure restarts
the 10 s. The finder's script on real processes fails with the first attempt and passes with the second.

**Replaced.** A failed read is now [repeated at once](../observed-outages.md), so one title shows the outage. The test is now
`leaderless_outage_that_is_shorter_than_one_round_of_all_titles_extends_a_rental`, on real processes.
