# Stripe payment for lost order

Found by an independent model-run test of the storefront. After a restore, a payment for a checkout of the lost hour got
404 on every retry.

**Cause.** The session's metadata had only the order ID.

**Fix.** The metadata has the storefront's key and the order's terms, from which an event or the hourly listing
recreates the order. If the revision is unknown too, the payment is refunded.

**Cost.** Stripe stores the hash of the viewer's cookie. Sessions of 0.2.0 cannot be recreated, and are logged.

**Test.** `web/tests/stripe-reconciliation.test.js`.
