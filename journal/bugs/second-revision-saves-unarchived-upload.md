# A second revision let an upload succeed without its required archive

**Found by** an independent model-run test of [an earlier fix](repeat-saves-unarchived-upload.md), on real processes.

**How it showed:** Two uploads of one title waited for a dead archive. After its retirement the first reported "Saved", and so did the repeats of both.

**Cause:** The catalog kept one unconfirmed root for each title. A repeat also committed a revision without new packs, which needed no archive.

**Fix:** It keeps each root, and without the required archive no commit follows an unconfirmed revision.

**Test:** `two_revisions_and_their_repeats_fail_after_the_retirement_of_their_required_archive` (simulated).
