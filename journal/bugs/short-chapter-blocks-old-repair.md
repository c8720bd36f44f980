# A short chapter blocked the repair of an older film

**Found by** an independent model-run test of the commands. No release has this bug.

**How it showed:** 0.2.0 saved a film with chapters at 0, 2, 2.5 and 4 s. After the loss of its packs, `upload FILE`
restored none (3 of 3).

**Cause:** The fix of `short-chapters-move-next` moved chapter marks for every packaging version, and the marks
determine the segment boundaries.

**Fix:** `list_chapter_marks` takes the packaging version, and applies the former rule below version 3.

**Cost:** None.

**Test:** `plan::tests::reproduces_the_marks_of_earlier_packaging_versions`.
