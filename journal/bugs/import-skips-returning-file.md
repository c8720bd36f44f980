# `import` skipped a row that returned to an earlier film or trailer

**Found by** an independent model-run test.

**Symptom.** The row was reported as published, and neither film was on sale.

**Cause.** The steps of a title stayed recorded after its row had named another file.

**Fix.** [The record of each row](../import-records.md) is dropped as soon as no row names its title.

**Cost.** None.

**Test.** `moved_catalog_applies_only_its_changed_cells`.
