# A recut took chapter titles from an obsolete edit

**Found by** an independent model-run test of the clients.

**Symptom.** An edit changed One, Two, Three to Prologue, One, Two, and the next export had those titles too. A recut with
One, Two was then saved as Prologue, One (2 of 2).

**Cause.** No revision recorded whether its titles were the file's own, so the edit was applied to every later file.

**Fix.** The origin records it. Once an export has the edited titles, the edits apply only to a file that shows its age:
by a title that no chapter has any more, or by having every chapter under its current or former title.

**Cost.** One more field in the origin of metadata version 2, which is unreleased. After such an export, a shortened copy of
the first file keeps its own titles if all of them are still in use.

**Test.** "an export that has the edited chapter titles keeps them" in `studio-revisions.test.js`.
