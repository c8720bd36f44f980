# Studio ignored chapter titles in Matroska tags

**Found by** an independent model-run test of the clients.

**Symptom.** Chapters whose titles were `TITLE` tags were saved as Chapter 1 and Chapter 2.

**Cause.** Studio read only `ChapterDisplay`.

**Fix.** Studio and `upload` share one reader, which parses the tags.

**Cost.** None.

**Test.** In `studio-ingest.test.js`, "an MKV keeps the chapter titles in its tags, and reports nested chapters".
