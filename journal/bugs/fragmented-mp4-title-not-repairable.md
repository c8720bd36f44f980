# The source no longer repaired a title that 0.2.0 saved from a fragmented MP4

**Found by** an independent model-run test of [an earlier fix](fragmented-mp4-loses-cues.md), which caused it.

**Symptom.** 0.2.0 had saved the text track without cues. A repair failed after 313 s, and old links could not read it.

**Cause.** The cues' durations were completed in every packaging version, so a repair produced other chunks.

**Fix.** They are completed from version 3.

**Cost.** None. A repair restores the empty track, and `--revision-of` replaces it.

**Also.** Edit lists of text tracks have no such check, so a repair names the subtitles that 0.2.0 shifted as still lost.

**Test.** `subtitles::packaging_version_2_omits_the_cues_of_a_fragmented_mp4_if_ffmpeg_does`.
