# The storefront's probe read its own cached chunk

**Found by** an independent model-run test of the first attempt at [another fix](bug-leaderless-outage-consumes-rentals.md).

**Symptom.** If the routers failed before the archive, no rental was extended.

**Cause.** The probe always read the same chunk, which its first success had put into the router's cache.

**Fix and cost.** Those of that fix's second attempt.

**Test.** The finder's script on real processes, which fails with the first attempt and passes with the second. It is not in the suites,
which have that fix's test with one title.
