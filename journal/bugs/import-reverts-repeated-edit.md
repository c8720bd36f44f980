# After a restore, `import` replaced a correction that the owner had repeated

**Found by** an independent model-run test of [a fix](import-reports-unavailable-film-as-published.md) that was never released.

**Symptom.** A restore lost an imported subtitle file and the owner's correction of it. The owner repeated the correction, and the next `import` put the row's draft back on sale.

**Cause.** A lost file was saved again on top of whatever was on sale.

**Fix.** It is saved again only if its track on sale is that of the last revision that the restore kept.

**Cost.** The record lists the title's roots for each edited subtitle file.

**Test.** `import_after_a_lossy_restore_releases_only_its_own_revision`.
