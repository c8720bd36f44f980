# An order that is pending at a change of address does not reach the sender

**Found by** an independent model-run test.

**Symptom.** Only the phone that paid has the film, and no receipt names it.

**Cause.** Orders go with their buyer, and only rentals have shares.

**Fix.** The separation records who gets a [share at the settlement](../receipt-links.md#pending-orders), and shares get receipts.

**Cost.** One table, and one statement in each settlement, without a round trip of its own.

**Test.** `order_that_is_pending_at_a_separation_reaches_both_sides_and_gets_a_receipt`, `pending_order_of_schema_version_7_reaches_each_browser_that_may_have_made_it`, and its script.
