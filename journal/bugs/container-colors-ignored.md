# The container's colors were ignored

**Found by** an independent model-run test of media handling.

**How it showed:** RGB 40,180,60 became 51,204,63 from VP8, and PQ ProRes was not tone-mapped (3 of 3).

**Cause:** The decoders replace the container's values with fixed or unknown ones.

**Fix:** From packaging version 3, ffprobe reads the header without decoding. Its values fill unknown ones, and override
those that the VP8 and MJPEG decoders invent.

**Cost:** One more ffprobe process.

**Test:** `picture::converts_the_colors_that_only_the_container_declares`.
