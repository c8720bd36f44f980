# `undelete` refused a title that it listed

**Found by** an independent model-run test of recent fixes, on real processes.

**How it showed:** A file was uploaded and deleted twice, and the archive lost packs of the second upload. `undelete TITLE`
reported a loss although the list showed the first deletion, 2 of 2.

**Cause:** The command selected the latest deletion, including the lost ones that the list omits.

**Fix:** It prefers the latest one that is not lost.

**Cost:** Beside a restorable deletion, `--force` needs `--root` to select a lost one.

**Test:** `deleted_titles::undeletion_restores_the_listed_deletion_instead_of_a_later_lost_one`.
