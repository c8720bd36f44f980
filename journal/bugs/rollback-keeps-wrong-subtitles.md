# An earlier export kept a later export's subtitles

**Found by** an independent model-run review of the fixes to the commands. Its script was lost, so the case was rebuilt
from its name.

**Symptom.** After an export with other embedded subtitles, `--revision-of` with the first file kept the later
subtitles.

**Cause.** The later export counted as an edit; see `old-file-reverts-sound-mix.md`. An edit also stayed in force
after another export had replaced its value.

**Fix.** The recorded origin separates exports from edits, and only the edits since an export last changed a value
count.

**Cost.** An export that 0.2.0 saved with the same picture and sound has the same form as an edit, so it still counts as
one. A note names the kept track, and `--subtitle` replaces it.

**Test.** `earlier_export_restores_its_subtitles_and_chapter_titles`.
