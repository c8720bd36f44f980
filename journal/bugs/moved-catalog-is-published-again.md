# A moved catalog restored deleted films and reverted prices

**Found by** an independent model-run test.

**Symptom.** After its directory was renamed, every row was uploaded and published again.

**Cause.** Absolute paths and modification times were a part of each step's key.

**Fix.** [The record of each row](../import-records.md) is keyed by the title. A path only caches the file's hash.

**Cost.** A new or moved film is read once more, before the first row is imported.

**Test.** `moved_catalog_applies_only_its_changed_cells`.
