# MP4 downloads lost overlapping cues

**Found by** an independent model-run test of the command line.

**How it showed:** Of two simultaneous cues the first had duration 0 (3 of 3).

**Cause:** The samples of an MP4 text track cannot overlap, so ffmpeg cut each at the next start.

**Fix:** `subrip.rs` splits cues at every start and end, and joins the texts of each interval.

**Cost:** More than 65,535 bytes of simultaneous text fail an MP4 download.

**Test:** `downloads::keeps_overlapping_cues_in_mp4`.
