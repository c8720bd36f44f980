# The subtitles of a fragmented MP4 were saved without cues

**Found by** an independent model-run test of the clients.

**How it showed:** The note said "0 cues from mov_text stream 2" for a track with four (2 of 2).

**Cause:** ffmpeg 5.1 gives such samples no duration, and a cue without one is never shown, so the parser discards it.

**Fix:** `mp4_text.rs` ends such a cue at the next sample, or at the stream's end.

**Cost:** One more ffprobe process for each MP4 text track.

**Test:** `subtitles::keeps_the_cues_of_a_fragmented_mp4`.
