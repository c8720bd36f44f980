# A cropped anamorphic MKV was saved too narrow

**Found by** an independent model-run test of the clients.

**How it showed:** A letterboxed PAL film that mkvmerge had cropped became 768x432 in place of 1024x432.

**Cause:** Matroska's display size is that of the visible part, but mkvmerge keeps that of the uncropped picture. We
recognized this only for square pixels.

**Fix:** Of the two readings, the one that agrees with the bitstream's pixel ratio applies. If neither does, or the
codec has no such ratio, a display size that repeats a side from before the crop is the uncropped picture's. Otherwise
the specification applies. Crops exist only in packaging version 3, which is unreleased.

**Cost:** One more run of ffprobe for a cropped source. Anamorphic VP9 or AV1 that is cropped only along its stretched
side stays ambiguous, and follows the specification, [with a note](anamorphic-crop-still-distorts.md).

**Test:** `picture::keeps_the_pixel_ratio_of_a_cropped_anamorphic_matroska_file`.
