# An upgrade in a month's first hour changed the previous month

**Found by** an independent model-run test.

**Symptom.** Its net went from 10.00 to 0.00.

**Cause.** The first list of disputes had the usual overlap of an hour.

**Fix.** It starts exactly with the month.

**Cost.** None.

**Test.** `first_reconciliation_after_the_upgrade_books_the_disputes_of_the_open_month`.
