# No command listed the due refunds of a removed member's titles

**Found by** an independent model-run test of [an earlier fix](removed-member-lists-rentals.md), which caused it.

**Symptom.** A paid rental ended during a takedown and a removal. With a provider other than Stripe, nothing named the order to refund.

**Cause.** Only `rentals` listed due refunds and lost intervals, and it needs the key of an enrolled owner.

**Fix.** `statement`, which the operator runs, also lists them for all titles: on standard error, and in its JSON.

**Cost.** None.

**Test.** `removed_member_changes_nothing_and_rentals_continue_until_refunded`, which fails without the fix.
