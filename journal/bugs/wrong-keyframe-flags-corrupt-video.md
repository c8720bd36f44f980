# Wrong keyframe flags corrupted encoded frames

**Found by** an independent model-run test of media handling.

**How it showed:** 100 of 1,125 frames had down to 13 dB PSNR (2 of 2 codecs).

**Cause:** A span sought to a packet that only the container called a keyframe, and the decoder concealed the missing
references.

**Fix:** If the decoder finds fewer keyframes than the container flags, spans seek to the decoder's.

**Cost:** None.

**Test:** `timing::seeks_only_to_keyframes_that_the_bitstream_confirms`.
