# A restore moved a bank debit into a month whose statement was printed

**Found by** an independent model-run test of the storefront.

**Symptom.** A debit was submitted in January and succeeded in February. After the restore of a backup from January, it
counted in January, so no printed statement had it.

**Cause.** A payment without an event is booked at the last reconciliation that did not find it, and the restore had
rolled that time back.

**Fix.** If a restore has lost changes of a later month than that estimate, the time of success is read from Stripe's list
of events.

**Cost.** The API key must read Events, or such a payment is not recovered and `/healthz` says so. Stripe keeps events for
30 days, so a debit that succeeded earlier than that before the restore keeps the estimate.

**Test.** "a restore leaves a bank debit in the month of its success", with a mock of Stripe.
