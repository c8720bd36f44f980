# Cached audio hides an outage without a leader (open)

**Found by** an independent model-run test of [an earlier fix](bug-leaderless-outage-consumes-rentals.md).

**Symptom.** After 150 s without a leader, the only holder of a film of 10 s failed for 40 s, and no rental was extended.

**Cause.** The storefront's sample reads had put the whole audio track into the router's cache.

**Attempts.** A random chunk instead of the first only delays this. A fix needs a read that bypasses the cache, which was not built.

**Test.** `tests/known-bugs/storefront/cached-audio-hides-leaderless-outage.py`, which is expected to fail.
