# A dispute from before the upgrade stayed in the earnings

**Found by** an independent model-run test.

**Symptom.** The member was paid 10.00 that Stripe had taken back.

**Cause.** Disputes were listed only since the last reconciliation, which had ignored them.

**Fix.** The first reconciliation lists those of the open month.

**Cost.** Earlier months' stay as their statements were.

**Test.** `first_reconciliation_after_the_upgrade_books_the_disputes_of_the_open_month`.
