# A download used the length of an earlier revision

Found by an independent model-run test of Studio.

**Symptom.** After `upload --raw --revision-of`, an open page saved the first 3 MiB of an 8 MB revision under
"Downloaded and verified."

**Cause.** The length came from the list in the page, and the bytes from a link to the latest revision.

**Fix.** The length comes from the title that the link opens.

**Cost.** None.

**Test.** `web/tests/studio-concurrency.test.js`: "a download has the whole revision that was saved after the list was
shown".
