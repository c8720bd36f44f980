# A partial refund settled a payment for a lost title

**Found by** an independent model-run test of the connectors, as a lead that a test against the Stripe mock confirmed.

**Symptom.** A restore had lost a title, so its payments were due refunds. One with a partial refund never got the rest.

**Cause.** Any successful refund counted as a whole one.

**Fix.** The refunds must add up to the payment.

**Cost.** None.

**Test.** "a failed refund is repeated if a restore has lost its revision or title" in `stripe-reconciliation.test.js`.
