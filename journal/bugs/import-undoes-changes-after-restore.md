# After a restore, `import` put a replaced cut and a deleted film on sale

**Found by** an independent model-run test of [a fix](import-skips-title-lost-in-restore.md).

**Symptom.** After `catalog restore --backup-only`, the repeated `import` replaced the recut on sale by the row's file, and sold a deleted film again, with status 0.

**Cause.** Any title that the catalog lacked was saved and released, and only that catalog was asked about a deletion.

**Fix.** The film is released only if the revision on sale was the import's own. Otherwise it is saved, and its row fails. A deletion also counts if the device has recorded it, or an earlier import has seen it. The storefront's record was not used, because its next check after the restore replaces it. A deletion on another device that no import has seen is lost with the catalog, so the command names each film that it saves again.

**Cost.** None.

**Test.** `import_after_a_lossy_restore_releases_only_its_own_revision`.
