# Studio published a price that Stripe refuses, and showed programmers' messages

**Found by** an independent model-run test of the pages.

**Symptom.** A price below 0.50 EUR was published without a word. For a film with only chapter offers, "Create 10 vouchers" answered "The storefront has no such offer". A due refund's cause was "unavailable".

**Cause.** Only a checkout met Stripe's minimum. The button did not depend on the film's offer. The cause was the database's value.

**Fix.** `publish` and Studio name such a price. It is not refused, because the minimum depends on the account's currency, and vouchers work at any price. The button needs an offer for the film, and each cause has a sentence.

**Cost.** None.

**Test.** `web/tests/studio-states.test.js`.
