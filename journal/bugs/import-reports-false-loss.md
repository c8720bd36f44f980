# An import can report a lost listing value that the owner replaced

**Found by** an independent model-run test.

**Symptom.** The storefront's backup is from the same second as an import. After a restore the owner changes that listing, and each later import of the row fails.

**Cause.** Timestamps have a resolution of one second, so the import cannot tell whether the backup contains its write.

**Fix.** None. The message says that the value may be lost. The storefront could record each title's `changed_at` at the restore, which removes the ambiguity.

**Cost.** The owner copies the listing's value into the row.

**Test.** The script `import-reports-false-loss`, which is expected to fail.

**The opposite case.** If an earlier change of the listing, the backup and the import share a second, the import takes its lost write for the one in the backup, and skips it. `import_repeats_the_changes_that_a_restore_of_the_storefront_has_lost` failed that way in one of two full runs. It now imports a second after the backup, with the same assertions, and the script `import-skips-loss-in-backup-second` is the expected failure for that case.
