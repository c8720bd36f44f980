# Streams were left out without a note

**Found by** an independent model-run test of media handling.

**How it showed:** TTML and a second video stream had no note, and WebVTT from mkvmerge was "not text" (3 of 3).

**Cause:** Only the main video, audio and subtitle streams were considered.

**Fix:** Every other stream of a film, and every other audio stream of a dub, gets a note. Only known bitmap formats are
"not text". Studio names its left-out video and audio streams too.

**Cost:** Timecode tracks, fonts and cover images add a line each.

**Test:** `notes::names_every_stream_that_is_left_out`.
