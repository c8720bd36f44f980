# An ambiguous cropped MKV was saved too narrow, without a note

**Found by** an independent model-run test of [an earlier fix](anamorphic-crop-distorts.md).

**How it showed:** ffmpeg wrote anamorphic PAL in ProRes, FFV1 or VP9, and mkvmerge cropped its letterbox. The film became
768x432, whereas H.264 became 1024x432.

**Cause:** ffmpeg declares only the display aspect ratio, 16x9, and mkvmerge keeps it after the crop. By the
specification it applies to the cropped picture. No pixel ratio in the bitstream contradicts that, so a file that is
meant to be 768x432 has the same headers.

**Fix:** The specification still applies, so the film is still 768x432. When the two interpretations differ, and neither
the bitstream nor a side of the display size selects one, the upload's notes say so and name the remedy.

**Cost:** A file that follows the specification can get the note too.

**Test:** `picture::notes_an_ambiguous_display_size_of_a_cropped_matroska_file`.
