# Studio dropped the frames before the first IDR frame

**Found by** an independent model-run test of Studio.

**How it showed:** A lossless cut of open-GOP H.264 was saved with 250 of 650 frames (2 of 2).

**Cause:** The demuxer library calls a recovery point a delta frame in Chromium, and packets were skipped until a
keyframe.

**Fix:** Decoding starts at the container's first keyframe, which gives 650 of 650 frames. Chromium still stops if a
later frame releases a reference from before the cut (skipping the leading frames did not prevent that), and the file is
then refused with that cause. A note counts any other undecodable frames.

**Cost:** Some such cuts need the command line.

**Test:** `studio-ingest: an excerpt that starts within an open GOP keeps its frames, or is refused`.
