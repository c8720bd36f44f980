# One unanswered request blocked the volunteer page

Found by an independent model-run test of the volunteer page.

**Symptom.** The page stayed on "Starting" and held the store's lock against the other tabs.

**Cause.** Loading the workers and their module had no timeout.

**Fix.** It has one of 60 s, after which the session releases the lock and retries. Opening the store has none, because
its duration grows with the store.

**Cost.** A link that cannot load the module in 60 s cannot volunteer.

**Test.** `web/tests/volunteer-recovery.test.js`: "the page retries a download that gets no answer".
