# Waiting uploads vanished at a reload

Found by an independent model-run test of Studio.

**Symptom.** With three films chosen and a reload during the first, the other two were gone without a word. So were a film
that was still being read, and an original.

**Cause.** An upload's record was keyed by its title ID, which is known only after the whole file has been hashed.

**Fix.** Every chosen file gets a record at once, under a random upload ID. Its page holds a Web Lock of that ID, so another
page lists the upload only after the first has closed. Choosing the wrong file returns to the same offer to resume.

**Test.** `web/tests/studio-transfers.test.js`: "a reload lists the uploads that were waiting".
