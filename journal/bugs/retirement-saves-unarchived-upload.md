# Retiring the required archive saved a waiting upload

**Found by** an independent model-run test, on real processes.

**How it showed:** With `requires_archive`, an upload waited for a dead archive. After `archives retire` it reported success for a film that only tabs had.

**Cause:** Only the admission checked the requirement. The next attempt found its own revision in the catalog, which looks like a repair.

**Fix:** Routers refuse a commit with unsaved packs, and the upload's context carries that refusal. An upload that has already committed its revision fails with it.

**Cost:** That revision stays in effect, and [a later run](repeated-upload-is-called-unconfirmed.md) treats it as saved.

**Test:** `upload_is_not_reported_as_saved_after_the_retirement_of_its_required_archive` (simulated).
