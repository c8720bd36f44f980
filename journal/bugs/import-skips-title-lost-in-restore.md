# `import` took a film that a restore had lost for a deleted one

**Found by** an independent model-run test of the fix.

**Symptom.** After `catalog restore --backup-only`, a repeated `import` left out the films that were newer than the backup, and exited with 0.

**Cause.** A recorded title that the routers did not know counted as deleted.

**Fix.** A row is skipped only if the catalog still has the last root of its title, which a deletion keeps. Otherwise the film is saved again, and its recorded cells stay.

**Cost.** One more request for each deleted row. That row fails while the cluster accepts no uploads.

**Test.** `recorded_film_that_the_catalog_never_deleted_is_saved`.
