# Without the required archive, repeating an upload always failed

**Found by** an independent model-run test, on real processes.

**How it showed:** A confirmed, `safe` film was called "in effect, but not confirmed" on every run, in any upgraded cluster with TLS and no archive.

**Cause:** The first fix of [retirement-saves-unarchived-upload](retirement-saves-unarchived-upload.md) refused every run that restored nothing, because routers cannot tell whether a revision was ever confirmed.

**Fix:** A run fails only if [the catalog says](repeat-saves-unarchived-upload.md) that no upload has reported its revision as saved.

**Test:** `upload_is_not_reported_as_saved_after_the_retirement_of_its_required_archive` (simulated).
