# A long still picture failed the upload

**Found by** an independent model-run test of media handling.

**How it showed:** "Directory not empty" (4 of 4).

**Cause:** Spans of one held frame have one step key and ran in parallel, so the second rename failed.

**Fix:** A step that another thread has finished counts as finished.

**Cost:** None.

**Test:** `timing::holds_one_picture_for_several_identical_spans`.
