# The first import after the upgrade reverted the owner's price

**Found by** an independent model-run test of the fix.

**Symptom.** A row of 0.4.0 with a corrected year also replaced the price that `publish` had set.

**Cause.** 0.4.0 recorded one hash of all cells, and any difference applied every cell.

**Fix.** Unless its hash shows that the row is unchanged, the row is compared with its listing. It gets a record if they are equal, and otherwise fails with the columns that differ.

**Cost.** The owner resolves each such row once, by changing the row or the listing. Its poster is downloaded once.

**Test.** `row_without_recorded_cells_fails_until_it_equals_its_listing` and `compares_values_and_not_their_spelling`.
