# A Matroska crop distorted the picture

**Found by** an independent model-run test of media handling.

**How it showed:** A 60x60 square became 80x60 (3 of 3).

**Cause:** ffprobe 5 does not report the crop, and derives the pixel ratio from the uncropped size.

**Fix:** `matroska.rs` reads the crop and the display size. From packaging version 3 the command line encodes the
visible part. Studio refuses the file with that cause.

**Cost:** Cropped video is never copied.

**Test:** `picture::applies_a_matroska_crop`.
