# A complete WMV was refused as truncated

**Found by** an independent model-run test of media handling.

**How it showed:** 8 s of video under 10 s of audio was "truncated" (4 of 4).

**Cause:** ffprobe gives every ASF stream the file's duration.

**Fix:** That duration is compared with the longest stream.

**Cost:** None.

**Test:** `failures::accepts_a_complete_file_whose_sound_outlasts_its_picture`.
