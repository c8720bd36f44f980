# AAC was copied with the sound that an edit list cuts

**Found by** an independent model-run test of media handling.

**How it showed:** A second of removed sound played, and everything after it was 1 s late (3 of 3).

**Cause:** The decoder skips each edit's hidden packets, so the drift looked small, but the copy kept them.

**Fix:** Audio with hidden packets between visible ones, or more than three after them, is encoded.

**Cost:** Such audio is encoded.

**Test:** `audio::leaves_out_the_middle_part_that_an_edit_list_cuts`.
