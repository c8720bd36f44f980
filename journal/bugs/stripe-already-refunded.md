# Stripe already refunded

Found by an independent model-run test of the storefront. After a restore, a refund that Stripe had made stayed due for
ever.

**Cause.** The request was assumed to be repeatable, but Stripe refuses it.

**Fix.** The payment's refunds are listed before and after each request, and the list replaces the booked ones.

**Cost.** Two more requests for each refund.

**Test.** `web/tests/stripe-reconciliation.test.js`.
