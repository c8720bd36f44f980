# Stripe test payment in statement

Found by an independent model-run test of the storefront. A payment in Stripe's test mode was paid out to the member.

**Cause.** `livemode` was ignored.

**Fix.** Test orders are marked, and count in neither earnings nor due refunds. Migration 4 marks earlier ones by their
`cs_test_` session IDs.

**Cost.** None.

**Test.** `web/tests/stripe-reconciliation.test.js`.
