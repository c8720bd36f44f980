# A recut with another chapter count reverted edited chapter titles

**Found by** an independent model-run test of the clients.

**Symptom.** After an export with one more chapter, every edited title was that of the file again.

**Cause.** Chapters were matched by index, and only if their counts were equal.

**Fix.** Otherwise the file's title is now traced through the edits. A numbered or repeated title, such as Chapter 2,
must also start within 3.5 s of the edited chapter.

**Cost.** None.

**Test.** In `studio-revisions.test.js`, "a recut keeps the edited titles of moved chapters, and a stale form edits
none".
