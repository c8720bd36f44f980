# The first import after the upgrade skipped a changed price

**Found by** an independent model-run test of the fix.

**Symptom.** With a film that had another modification time, a changed price was recorded as applied and never published.

**Cause.** The cells of a moved row of 0.4.0 counted as published without a look at the listing.

**Fix.** Unless its hash shows that the row is unchanged, the row is compared with its listing. It gets a record if they are equal, and otherwise fails with the columns that differ.

**Cost.** The owner resolves each such row once, by changing the row or the listing. Its poster is downloaded once.

**Test.** `row_without_recorded_cells_fails_until_it_equals_its_listing` and `compares_values_and_not_their_spelling`.
