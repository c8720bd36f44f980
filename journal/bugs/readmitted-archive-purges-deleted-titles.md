# An archive that 0.2.0 had readmitted purged deleted titles

**Found by** an independent model-run review of recent fixes.

**Symptom.** 0.2.0 retired and readmitted its only archive, which first polled after the upgrade. It then erased the only
copy of a deleted title (2 of 2).

**Cause.** The fix of undelete-lists-title-deleted-without-archive took an empty list of archives for a cluster that never
had one, but 0.2.0 removes a readmitted archive's row.

**Fix.** Only deletions that recorded the absence of any archive are purged.

**Cost.** One table in catalog schema 4.

**Test.** `archive_that_an_earlier_release_readmitted_purges_no_deleted_title`.
