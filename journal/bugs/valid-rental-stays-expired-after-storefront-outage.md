# A valid rental stayed expired after a storefront outage

Found by an independent model-run test of the player.

**Symptom.** If the link ended while the storefront was down, the page said "This link has expired" for good.

**Cause.** The page reopened the old link, and nothing repeated the failed refresh.

**Fix.** The refresh is repeated (try-again-ends-retries.md), and the message names the storefront's failure instead
of the old link's expiry.

**Cost.** None beyond those retries.

**Test.** `web/tests/player-recovery.test.js`: "an expired link is replaced when the storefront answers again".
