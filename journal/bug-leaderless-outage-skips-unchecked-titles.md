# An outage without a leader skipped most titles

**Found by** an independent model-run test of the first attempt at [another fix](bug-leaderless-outage-consumes-rentals.md).

**Symptom.** With 30 titles, an outage of 70 s extended no rental.

**Cause.** Each revision needed two failed reads of its own, and was checked only every 90 s.

**Fix and cost.** Those of that fix's second attempt.

**Test.** The finder's script on real processes, which fails with the first attempt and passes with the second. It is not in the suites,
which have that fix's test with one title.
