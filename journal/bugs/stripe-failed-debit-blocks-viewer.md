# Stripe failed debit blocks viewer

Found by an independent model-run test of the storefront. After one missed event, a viewer could never cancel a failed
debit or buy the film.

**Cause.** A session is `complete` whatever the result of its payment.

**Fix.** Cancellation and reconciliation read the PaymentIntent, and cancel or settle the order.

**Cost.** The API key must be able to read PaymentIntents.

**Test.** `web/tests/stripe-reconciliation.test.js`.
