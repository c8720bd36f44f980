# A second device's first upload brought back a deleted title

**Found by** an independent model-run test.

**Symptom.** It was suspended while the other device saved the title and the owner deleted it, and then printed "Saved".

**Cause.** An upload watched for a deletion only once it had found a live title or sent a commit.

**Fix.** Every lookup records the title's origin. An upload fails if that has changed and no title is live.

**Cost.** None.

**Test.** `first_upload_does_not_undo_the_deletion_of_another_device_s_upload`.
