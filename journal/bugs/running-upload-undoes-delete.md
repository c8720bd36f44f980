# A running upload undid a deletion

**Found by** an independent model-run check of recorded histories, and by a test of Studio.

**Symptom.** Seconds after a confirmed `delete`, the title was listed again.

**Cause.** `PackRemoved` restarted the upload even after its own commit, and a tombstone has the root that a commit
expects as its parent.

**Fix.** `CommitRevision` states whether the title is live. The uploader remembers the root that precedes the live
revisions once it has a base, has found its revision or has sent a commit. Only a deletion changes that root, and the
upload then fails.

**Cost.** None.

**Test.** `keys::upload_that_waits_for_the_archive_does_not_undo_a_deletion` and
`keys::rotation_that_is_sending_does_not_undo_a_deletion`.
