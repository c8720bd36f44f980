# `undelete` listed a title that 0.2.0 had erased

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A title was deleted under 0.2.0 without an archive. After the upgrade and the first archive's enrollment, it was listed.

**Cause, fix, cost and test.** Those of `undelete-lists-title-deleted-between-archives.md`. Purging such titles at the migration was
rejected, because it would bring back `readmitted-archive-purges-deleted-titles.md`.
