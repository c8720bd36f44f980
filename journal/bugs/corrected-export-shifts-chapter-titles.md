# An export with the corrected chapter titles shifted them again

**Found by** an independent model-run test of the fixes to revisions.

**Symptom.** An edit changed One, Two, Three to Prologue, One, Two. An export with those titles was saved as Prologue,
Prologue, One.

**Cause.** The fix of `recut-reverts-chapter-titles` traced each title through the edits by its text alone, so it applied
an edit that the file already had. A second rule, by index, ran beside it.

**Fix.** `chapter_titles.rs` has one rule: a file's chapter takes the title of the saved chapter that has or had its title,
one to one. A current title without another candidate is paired first; then the start time, a single remaining candidate,
the index and the current title decide, in this order.

**Cost.** None.

**Test.** "an export that has the edited chapter titles keeps them" in `studio-revisions.test.js`, and
`chapter_titles::tests`, which has a seeded property test.
