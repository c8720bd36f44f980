# An import skipped a value that a restore had lost

**Found by** the project's own test.

**Symptom.** An earlier change of the listing, the backup and the import shared a second. The test of restores failed that way in one of two full runs.

**Cause.** The import took its lost write for the one in the backup.

**Fix.** That of [import-reports-false-loss](import-reports-false-loss.md).

**Cost.** None beyond that.

**Test.** `restore_loses_exactly_the_publications_after_its_backup_within_one_second`, `import_repeats_the_changes_that_a_restore_of_the_storefront_has_lost` without its wait of 1 s, and its script.
