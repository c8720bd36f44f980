# An outdated Edit tab changed another chapter and track

**Found by** an independent model-run test of the clients.

**Symptom.** After another device had saved an export with a new first chapter and other default audio, the open tab
renamed the wrong chapter and removed the wrong language.

**Cause.** The edit named chapters by index and tracks by position, and was applied to the latest revision.

**Fix.** The edit carries the fingerprint of the video file that the tab shows, and is refused if the latest revision
has another. Concurrent edits still merge.

**Cost.** None.

**Test.** In `studio-revisions.test.js`, "a recut keeps the edited titles of moved chapters, and a stale form edits
none".
