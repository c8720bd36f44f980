# An export could leave an HEVC film without an H.264 track

**Found by** an independent model-run test.

**Symptom.** After the removal of one of two renditions, an export with `--no-renditions` saved only HEVC.

**Cause.** The option dropped one rendition, and the removal kept the other out.

**Fix.** A removed rendition returns if no other remains.

**Cost.** None.

**Test.** The script `export-drops-last-h264-track`.
