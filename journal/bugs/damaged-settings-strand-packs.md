# A damaged IndexedDB kept a volunteer's intact packs offline

Found by an independent model-run test. With a file of its IndexedDB damaged, the page showed a raw error and no
controls.

**Cause.** The start awaited the settings' durable copy without handling a failure, and so did the erasure.

**Fix.** An unreadable or invalid copy counts as absent, whichever of the two it is. One copy without the other and
without a store is no consent, so a copy that a damaged IndexedDB refuses to delete does not restart an erased tab.

**Cost.** While IndexedDB stays damaged, a crash of the browser can lose the last seconds' change of a setting.

**Test.** `volunteer-states.test.js`, which overwrites the profile's real IndexedDB files, and makes a deletion fail.
