# The first reconciliation with Stripe could start too late

**Found by** an independent model-run test of the connectors, as a lead that a unit test confirmed.

**Symptom.** A database without a reconciliation, as after an upgrade, would miss the payments from before its listings' latest changes.

**Cause.** The start was the earliest `published_at`, which each change of a listing advances.

**Fix.** It is no later than the earliest order either.

**Cost.** A longer first list from Stripe.

**Test.** `first_reconciliation_includes_the_orders_from_before_a_republication`, which fails without the fix.
