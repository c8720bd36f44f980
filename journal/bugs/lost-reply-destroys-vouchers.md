# A lost reply used up a pass's vouchers

**Found by** an independent model-run test of the pages, in Chromium.

**Symptom.** After a cut connection none of the 50 remained, and nobody had the codes.

**Cause.** The codes were random and only their hashes were stored, but their number is limited.

**Fix.** They are derived from the storefront's key and a stored salt, so the proposer can fetch the unused ones again.

**Cost.** Whoever has the database can compute a pass's codes. It has the films' keys too.

**Test.** `proposer_gets_the_unused_codes_again_and_a_holder_sees_when_the_pass_opens`, `festival.test.js`.
