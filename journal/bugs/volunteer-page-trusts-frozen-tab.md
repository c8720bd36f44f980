# The volunteer page said that a frozen tab was volunteering

**Found by** an independent model-run test of the pages.

**Symptom.** With the first tab frozen, the second said that it volunteered, and Erase seemed to do nothing. In German, a limit of "1.000" was read as 1. The start screen's dialog offered "Keep volunteering".

**Cause.** The second tab knew only that the lock was held, for which an erasure waits. A point was always a decimal separator. Both dialogs had one label.

**Fix.** After 5 s without an answer the page says so, and an erasure says what it waits for. The lock is not stolen, because the frozen tab's worker would keep its files open. Translated pages refuse a point before three digits. The start screen's dialog offers "Keep the packs".

**Cost.** None.

**Test.** `web/tests/volunteer-states.test.js` and `web/tests/volunteer-consent.test.js`.
