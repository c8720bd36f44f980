# Replacing subtitles reset their label

Found by an independent model-run test of Studio.

**Symptom.** "English SDH" became "English" again.

**Cause.** `merge_tracks` overwrote the whole track.

**Fix.** It keeps the label since commit 1f75357.

**Cost.** None.

**Test.** `web/tests/studio-revisions.test.js`: "a replaced subtitle track keeps its label". It was added later, and
fails with "English" when the fix is reverted.
