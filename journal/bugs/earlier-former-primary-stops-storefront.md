# A former primary of 0.4.0 stopped the upgraded storefront

**Found by** an independent model-run test of a fix.

**Symptom.** It booted after the upgrade, and all requests got 503.

**Cause.** The migration's term was 1, so each of that host's rentals seemed later. It also had no column for the mark.

**Fix.** The migration's term follows the latest rental. The current time would let a rehearsed upgrade of a copy displace the primary. The mark adds its column.

**Test.** Only its script.
