# The first archive made final deletions appear restorable

**Found by** an independent model-run test of the core.

**Symptom.** A title that was deleted without an archive was listed once one had enrolled. `undelete` made it live and
`lost` (3 of 3).

**Cause.** The catalog asked whether an archive is enrolled now, not whether one was at the deletion.

**Fix.** A deletion records that no archive has ever enrolled. The first enrollment purges those titles unless they have a
hold, because tabs have erased them. Deletions by 0.2.0 have no such record, and are not purged.

**Cost.** None.

**Limit.** A title that is deleted while all archives are retired is not purged, because a retired archive can return
with it. See `undelete-lists-title-deleted-between-archives.md`.

**Test.** `first_archive_purges_the_deletions_that_had_no_archive_and_no_hold`.
