# A player and a pass's page kept a state that had changed

**Found by** an independent model-run test of the pages.

**Symptom.** A player that stayed open said "not on sale yet" or "sold out", and a pass's page offered a withdrawn pass, until they regained the focus.

**Cause.** Only a film's page checked again by itself.

**Fix.** They check every 30 to 60 s while they are visible. A player does so only while its viewer waits for a sale, a seat or the end of an outage.

**Cost.** Those requests. Not measured.

**Test.** `web/tests/storefront-states.test.js`.
