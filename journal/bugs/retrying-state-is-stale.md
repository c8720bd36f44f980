# A page showed "Retrying" while another tab volunteered

Found by an independent model-run test of the volunteer page.

**Symptom.** A page that had failed once kept its error for as long as another tab held the store.

**Cause.** Nothing reset the state while the page waited for the lock.

**Fix.** The session first tries the lock without waiting, and stands by if another page has it.

**Cost.** None.

**Test.** `web/tests/volunteer-recovery.test.js`: "a page that failed stands by once another tab volunteers".
