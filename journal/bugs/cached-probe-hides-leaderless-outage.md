# The storefront's probe read its own cached chunk

**Found by** an independent model-run test of the first attempt at [another fix](leaderless-outage-consumes-rentals.md).

**Symptom.** If the routers failed before the archive, no rental was extended.

**Cause.** The probe always read the same chunk, which its first success had put into the router's cache.

**Fix and cost.** Those of that fix's second attempt.

**Test.** `checks_read_every_segment`, which fails if checks read the first chunk. On real processes,
`rental_is_extended_for_a_leaderless_outage_of_a_film_that_the_router_has_cached` has this order of faults; it fails without
[the later fix](cached-audio-hides-leaderless-outage.md).
