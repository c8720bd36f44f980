# Cleared storage could freeze the volunteer page

Found by an independent model-run test of the volunteer page.

**Symptom.** About 1 clear in 25 during a copy left the page on "Volunteering" with frozen figures.

**Cause.** The worker's thread was blocked, by inference in a synchronous storage call, and the page awaited its status
without a timeout.

**Fix.** A status request without an answer in 15 s ends the worker, and the session starts a new one.

**Cost.** The page's figures can be 15 s old before it recovers.

**Test.** `web/tests/volunteer-recovery.test.js`: "the page replaces a worker that is blocked".
