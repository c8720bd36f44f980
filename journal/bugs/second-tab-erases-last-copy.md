# A second tab erased a last copy without a warning

Found by an independent model-run test of the volunteer page.

**Symptom.** "Stop and erase" in a tab that was standing by said nothing about copies, and the title was lost.

**Cause.** The dialog's text was filled only by a page with a running worker, but the button erases the profile's store
in every state.

**Fix.** Every state without a recent count says that the page cannot tell, and that part of a film may be lost. Passing
the count between tabs was not chosen: a hidden tab asks for none, so the unknown case is needed anyway.

**Cost.** A tab that is standing by warns even when every pack has other copies.

**Test.** `web/tests/volunteer-consent.test.js`: "the erase dialog promises a replacement only on a router's recent
answer".
