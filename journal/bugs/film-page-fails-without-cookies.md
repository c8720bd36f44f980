# A film's page did not load with cookies blocked

Found by an independent model-run test of the fix. In a Firefox that blocks cookies, a film's page said
“Loading…” for good. 0.4.0 showed the film.

**Cause.** The fix for payments from an embedded player opened a `BroadcastChannel` on every film page, and Firefox
throws `SecurityError` for it without storage access.

**Fix.** The page continues without the channel, which only tells another tab of a click.

**Cost.** None.

**Test.** `storefront.test.js`.
