# A film's page did not mention the viewer's pass for a later month

**Found by** an independent model-run test of the pages, in Chromium.

**Symptom.** The holder paid again.

**Cause.** A pass that has not opened is hidden from a title's rentals, so that it gives no link.

**Fix.** The reply has that pass's start, and the film's page shows it.

**Cost.** One more query, in the same round trip.

**Test.** `proposer_gets_the_unused_codes_again_and_a_holder_sees_when_the_pass_opens`.
