# An MP4 with a cut was refused as concatenated

**Found by** an independent model-run test of media handling.

**How it showed:** "the timestamps restart after 6.0 s" (4 of 4).

**Cause:** The decode times of an edit's hidden packets overlap its neighbor's.

**Fix:** No jump is measured across a hidden packet.

**Cost:** None.

**Test:** `audio::leaves_out_the_middle_part_that_an_edit_list_cuts`.
