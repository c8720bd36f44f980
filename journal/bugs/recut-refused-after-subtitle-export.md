# A recut was refused after an export with other subtitles

**Found by** an independent model-run review of the fixes to the commands. Its script was lost, so the case was rebuilt
from its name.

**Symptom.** The recut failed with "cannot keep the tracks subtitle:en", although it embedded that track.

**Cause.** The export counted as an edit, so its subtitles seemed to come from a separate file.

**Fix.** That of `rollback-keeps-wrong-subtitles.md`.

**Cost.** An export that 0.2.0 saved with the same picture and sound has the same form as an edit, so it still counts as
one.

**Test.** `recut_replaces_the_subtitles_of_an_earlier_export`.
