# The repeat of an upload succeeded without its required archive

**Found by** an independent model-run review of [an earlier fix](repeated-upload-is-called-unconfirmed.md).

**How it showed:** An upload failed because the last archive was retired after its commit. Its repeat reported "Saved".

**Cause:** Only the run that had committed knew that the revision was unconfirmed. Any other run took it for a check of a saved film.

**Fix:** The catalog records a root that is committed beside an archive, and an upload that reports it as saved removes the record with its lease.

**Cost:** One row for each revision whose upload is unfinished. If that last request is lost, a check of the film fails while the required archive is missing.

**Test:** `upload_is_not_reported_as_saved_after_the_retirement_of_its_required_archive` (simulated).
