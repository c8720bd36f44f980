# The headroom ignored daily limits

**Found by** an independent model-run test, in Chromium.

**How it showed:** With 0.1 GB of three tabs' days left, the headroom was 1.3 GB. An upload of 200 MB was refused, and used up their day.

**Cause:** Unused quota counted as evictable space, and a tab offered all of its remaining volume although it must pass each pack on.

**Fix:** A tab keeps a tenth of its limit for sending, and offers a quarter of the rest; see [one model of space](../space-model.md).

**Cost:** A limited tab takes no copies in the last tenth of its day, and gets a smaller share of new ones.

**Test:** `headroom_is_within_what_the_daily_limits_allow` (simulated).
