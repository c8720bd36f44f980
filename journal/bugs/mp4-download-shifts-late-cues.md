# MP4 downloads moved cues after a long pause

**Found by** an independent model-run test of media handling.

**How it showed:** Cues at 5, 2400 and 2460 s were at 5, 7 and 9 s (4 of 4).

**Cause:** In a time base of 1 µs, a pause of 36 minutes overflows a sample's duration. The muxer logs that and exits
with 0.

**Fix:** The text track has a time base of 1 ms, and any error of the muxer fails the download.

**Cost:** None.

**Test:** `downloads::keeps_the_time_of_a_cue_after_a_long_pause_in_mp4`.
