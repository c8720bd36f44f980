# `import` did not repeat a change that a restore of the storefront had lost

**Found by** a model-run review of the code.

**Symptom.** After the restore, a repeated `import` exited with 0 and left the backup's price and subtitles on sale.

**Cause.** Its record said that they were published.

**Fix.** The record has the storefront's time of each published cell. One in a lost interval is applied again. If the listing has been changed since the restore, the row fails instead, because that change may be meant to replace it. Comparing the listing's version with the one before the import needs no times, but misses every backup that is older than that version.

**Cost.** Two more fields in a title's summary.

**Test.** `import_repeats_the_changes_that_a_restore_of_the_storefront_has_lost`.
