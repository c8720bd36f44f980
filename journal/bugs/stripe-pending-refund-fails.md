# Stripe pending refund fails

Found by an independent model-run test of the storefront. A pending refund was booked as made, and was not repeated when
it failed.

**Cause.** Every status but `failed` and `canceled` counted as success.

**Fix.** Only `succeeded` counts. Pending refunds are polled, refund events only cause a new listing, and a refund that
fails later is due again.

**Cost.** The endpoint needs `refund.updated` and `refund.failed`.

**Test.** `web/tests/stripe-reconciliation.test.js`.
