# A restore revived the link of a mistyped address

**Found by** an independent model-run test.

**Symptom.** It played again, and that address got a new receipt, even after the corrected link had been opened.

**Cause.** The correction was only in the lost rows.

**Fix.** Opening a link with a later version repeats the correction, and deletes the stored address. Until then, or until the viewer gives the address again, nothing records it.

**Cost.** None.

**Test.** `link_repeats_a_correction_that_a_restore_has_lost`.
