# Cached audio hid an outage without a leader

**Found by** an independent model-run test of [an earlier fix](leaderless-outage-consumes-rentals.md).

**Symptom.** After 150 s without a leader, the only holder of a film of 10 s failed for 40 s, and no rental was extended.

**Cause.** The storefront's sample reads had put the whole audio track into the router's cache.

**Fix.** A sample read also fails if the router names no holder of its pack that is responsive and has passed its audits. The router's
reply to every read has that list, so no message changed. An answer with a leader rests on the same directory.

**Rejected.** A random chunk instead of the first only delayed the bug. A read that bypasses the cache needs a new origin in both routers of
a relay.

**Cost.** A pack whose only holders are over their quota or on probation fails the check although it may play. A listed holder that cannot
read its disk is noticed, for a cached chunk, only when the router excludes it. As before, the whole period without a leader is
compensated: the finder's script now gets 195 s for its outage of 40 s.

**Test.** `rental_is_extended_for_a_leaderless_outage_of_a_film_that_the_router_has_cached`. It and the finder's script fail without the fix.

**Replaced.** That cost extended rentals that played, so the read now [bypasses the caches](demoted-holders-count-as-outage.md).
