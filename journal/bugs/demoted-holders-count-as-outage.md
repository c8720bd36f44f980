# Holders on probation counted as an outage

**Found by** an independent model-run test on real processes, in 2 of 4 runs.

**Symptom.** With 48 rented titles, 3 tabs, no leader and the packs of 24 titles removed, the rentals of the 24 intact titles were extended
by 32 to 36 s although they played. That can refund a rental that played.

**Cause.** Since [an earlier fix](cached-audio-hides-leaderless-outage.md), a sample read failed if the router named only fallback holders,
even if one of them delivered the chunk. Failed audits make a tab a fallback for all of its packs. A simulation confirms that holders on
probation deliver a read for which the router names only fallbacks. The tabs' state in the runs on real processes was not recorded.

**Fix.** The sample read bypasses caches, and succeeds if it completes. `ReadOptions::bypasses_caches` replaces `ReadReport::lacks_holder`.
Such a fetch selects its paths like any other, and sends `ReadOrigin::UncachedHolders` or `UncachedRelay`. A router then skips its cache, and
passes the property on to a second router. Fills are keyed by origin, so the read never joins one that a cache may answer.

**Rejected**, by reasoning. A flag in `Read` would lengthen every viewer's request. Accepting any fallback holder would bring back the earlier
bug, because a silent holder is a fallback too. With only `UncachedRelay`, the storefront and not the router would choose among holders.

**Result.** In the same setup with a fault of 40 s, 1 of 4 runs without the fix extended intact titles (5 of 24, by 14 to 20 s), and 0 of 4
with it. One lost title's rental gained 32 to 38 s without the fix, and 23 to 37 s with it. With one intact title, 3 runs without the fix
showed nothing, so the regression tests are simulated.

**Cost.** Each sample reads one chunk from a holder, also if a router has it.

**Tests.** `read_that_bypasses_caches_completes_from_holders_on_probation` and
`read_that_bypasses_caches_fails_if_only_routers_have_the_blocks`.
