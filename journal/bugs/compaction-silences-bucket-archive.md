# After every 256 commands, a bucket archive confirmed nothing for 20 s

**Found by** an independent model-run test.

**Symptom.** Commands warned that no archive had them, and the node was listed as offline.

**Cause.** It deleted the files before a new snapshot one at a time, between two polls.

**Fix.** One call deletes them all, which S3 takes in one request. They are still deleted before the next poll, because
a discarded log's files can sort after the new snapshot.

**Cost.** None.

**Test.** `deletes_the_replaced_files_together`.
