# The first file reverted a later sound mix

**Found by** an independent model-run review of the fixes to the commands. Its script was lost, so the case was rebuilt
from its name.

**Symptom.** After `--revision-of` with the same picture and new sound, the first file with `--subtitle` replaced the
new sound, although it should have been refused. Without options it only repairs.

**Cause.** Every revision with its predecessor's main track counted as an edit, so the latest one seemed to be from the
first file.

**Fix.** An upload records its video file's fingerprint in the metadata (`FilmOrigin`), and edits keep it. A revision
without one is an edit only if it changes nothing but subtitles, dubs and names, which also protects the titles of
0.2.0.

**Cost.** Metadata version 2. Whoever has a link can read the names of the tracks that an upload's options removed.

**Test.** `first_file_does_not_revert_the_sound_of_a_later_export`,
`revision_without_an_origin_is_an_edit_unless_its_sound_differs`, and the model
`exports_replace_each_other_and_undo_no_edit`.
