# A damaged old segment made a restore drop intact ones

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** One flipped bit in a segment that the backup covered stopped the restore, and `/ready` advised
dropping the archive (3 of 3).

**Cause:** The archive always sent its snapshot and all segments, and the replay failed as a whole.

**Fix:** A pending restore keeps a copy of its backup. After a failed replay it sends the backup's position, and the
archive answers with the later segments only, if its log was in the same term there. `/ready` shows the error.

**Cost:** The backup's size on the router's disk during the restore. A damaged file after the backup, or a term that
began in the segment that spans it, still stops the restore.

**Test:** `rollbacks::restore_applies_the_intact_segments_after_its_backup`.
