# A crop that mkvpropedit had added was ignored

**Found by** an independent model-run test of the fixes for cropped MKV files.

**How it showed:** A film that was cropped to 640x280 was saved at 640x360, without a note.

**Cause:** mkvpropedit moves `Tracks` to the end of the file when it no longer fits in its old position. We searched for
it only before the first cluster.

**Fix:** If `Tracks` is not there, the reader follows the `SeekHead`, and a second one that the first refers to. Studio
detects cropped files with the same function.

**Cost:** Such a file is now re-encoded, like any cropped file. Crops exist only in packaging version 3, which is
unreleased.

**Test:** `picture::applies_a_matroska_crop_that_follows_the_clusters`.
