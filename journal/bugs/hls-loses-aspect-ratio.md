# HLS lost an aspect ratio that only the container declared

**Found by** an independent model-run test of media handling.

**How it showed:** 64:27 was played as 16:9 (3 of 3).

**Cause:** The ratio was only in the `pasp` box, which MPEG-TS cannot carry.

**Fix:** From packaging version 3, `h264_metadata` writes it into the copy's parameter sets. The frames' bytes do not
change.

**Cost:** The copy parses the bitstream.

**Test:** `picture::declares_colors_and_aspect_ratio_in_the_bitstream_of_a_copy`.
