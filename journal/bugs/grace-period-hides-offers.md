# A grace period hid the offers

Found by an independent model-run test of the player.

**Symptom.** A locked chapter said that the only version of the film was no longer on offer.

**Cause.** `is_on_sale` counted only active rentals.

**Fix.** Since commit 159c4b6 it says whether the revision on sale preserves the version's rentals, active or not.

**Cost.** None.

**Test.** `web/tests/rental.test.js`: "playback outlasts its rental, an expired one is refused, and a new one applies".
Its check of the offers was added later, and fails when the fix is reverted.
