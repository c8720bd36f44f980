# An import can report a lost listing value that the owner replaced

**Found by** an independent model-run test.

**Symptom.** The storefront's backup is from the same second as an import. After a restore the owner changes that listing, and each later import of the row fails.

**Cause.** Timestamps have a resolution of one second, so the import cannot tell whether the backup contains its write.

**Fix.** The storefront keeps a distinct time for each publication of a title, and `import` records that of its own. It is lost exactly if the list lacks it, so no lost interval is compared.

**Cost.** One row for each publication.

**Test.** `restore_loses_exactly_the_publications_after_its_backup_within_one_second`, `import_repeats_the_changes_that_a_restore_of_the_storefront_has_lost` without its wait of 1 s, and its script.
