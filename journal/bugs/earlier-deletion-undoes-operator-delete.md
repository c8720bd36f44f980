# An earlier deletion undid the operator's

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `catalog delete`, `undelete --root` restored a copy that the owner had deleted before (3 of 3).

**Cause.** Only the latest deletion was barred.

**Fix.** The operator's deletion bars every retained deletion of the title.

**Cost.** None.

**Test.** `operator_s_deletion_also_bars_the_title_s_earlier_deletions`.
