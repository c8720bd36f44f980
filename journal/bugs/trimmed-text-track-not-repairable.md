# A repair did not reproduce the subtitles of a trimmed MP4 from 0.2.0

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** With packaging version 2, a text track with an edit list yielded other cues than 0.2.0 had saved.

**Cause.** The fix of `trimmed-mp4-shifts-subtitles` applied to every packaging version.

**Fix.** It applies from version 3. `upload --revision-of` replaces the shifted track.

**Cost.** None.

**Test.** `subtitles::packaging_version_2_leaves_the_edit_list_of_a_text_track_to_ffmpeg`.
