# A new browser presumed that UDP was blocked

**Found by** a model-run profile of one new Chromium viewer.

**How it showed:** At a busy router, the viewer asked as one without UDP, and got its whole segment from routers in 4 of 5 runs.

**Cause:** It waited 100 ms for a STUN answer from its request to the driver, and Chromium spent most of that constructing 13 peer connections.

**Fix:** The wait starts when the requests have left, and the page constructs those connections before the click ([measurements](../new-viewer-in-chromium.md)).

**Cost:** About 60 ms of the main thread for a visitor who never plays.

**Test:** `probing::tests::silence_counts_from_the_time_at_which_a_slow_driver_sends_the_requests`, and `first-seek: a page tries one router of each site, and sends UDP only after the click`.
