# Damage was not reported

**Found by** an independent model-run test of media handling.

**How it showed:** A WebM that lacked 20 of 300 frames, and AC-3 with 30 damaged frames, were saved without a note (3 of
3).

**Cause:** Demuxer errors were discarded, and audio damage was only a reason not to copy.

**Fix:** Any error of the demuxer, and any of an audio decoder, gets a note. Decoders whose names differ from their
codecs' are recognized.

**Cost:** None.

**Test:** `notes::reports_frames_that_the_demuxer_skips`, `notes::reports_damage_in_audio_that_is_never_copied`.
