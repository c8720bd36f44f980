# Restore forgets refunds

Found by an independent model-run test of the other tests' leads. After a restore, the member was paid for a refunded
payment.

**Cause.** Refunds were known only from events, which Stripe does not repeat.

**Fix.** Each start and each hour list Stripe's sessions and refunds since the last reconciliation, and a restore
rereads the refunds of running rentals. With another provider, the log and `rentals` name the lost interval.

**Cost.** A start lists 30 days of refunds, and a restore sends one request for each running paid rental.

**Test.** `web/tests/stripe-reconciliation.test.js`.
