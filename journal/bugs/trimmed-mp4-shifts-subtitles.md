# The subtitles of a trimmed MP4 were shifted

**Found by** an independent model-run test of media handling.

**How it showed:** Cues were 1 to 1.5 s off for the whole film (2 of 2 cuts).

**Cause:** ffmpeg moves an edit of a text track to a sample boundary.

**Fix:** `mp4_text.rs` extracts a trimmed track with its media times and applies the edit list itself, which also covers
cuts in the middle.

**Cost:** One ffmpeg process for each MP4 text track.

**Test:** `subtitles::applies_the_edit_list_of_an_mp4_text_track`.
