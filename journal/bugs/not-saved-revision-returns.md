# A revision that was reported as not saved became the latest after `undelete`

**Found by** an independent model-run test.

**Symptom.** The title was deleted while the committed upload waited for the archive.

**Cause.** A deletion reset the commit's state, although a deleted title keeps all of its revisions.

**Fix.** The state stays, and the error says that `undelete` restores the upload. The tombstone settles an unanswered
commit if it is that revision or its parent.

**Cost.** None.

**Test.** `upload_that_waits_for_the_archive_does_not_undo_a_deletion`, which had asserted the wrong state.
