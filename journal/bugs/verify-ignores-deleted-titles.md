# `catalog verify` ignored the packs of deleted titles

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** The check succeeded although no store had a pack that `undelete` needed.

**Cause.** It read only the live packs from the backup.

**Fix.** It also requires the retained packs, by the routers' own rule: if an archive is enrolled, or the title has a hold.

**Cost.** A deleted title that is already lost fails the check until its retention ends. The error names it and
`--skip-deleted`.

**Test.** `deleted_titles::verification_covers_the_deleted_titles_that_an_archive_must_keep`.
