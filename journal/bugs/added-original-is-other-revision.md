# An added original downloaded as another file

Found by an independent model-run test of the clients.

**Symptom.** Studio said "Saved byte for byte" for a file that `upload --raw --revision-of` had replaced.

**Cause.** The upload confirmed the title's first revision, and a download reads the latest.

**Fix.** If the title has several revisions, Studio compares the latest with the file, and refuses a different one with
the command that restores it.

**Cost.** Adding an original whose title has several revisions reads it once from the cluster.

**Test.** `web/tests/studio-revisions.test.js`: "an original is refused if another file has replaced it".
