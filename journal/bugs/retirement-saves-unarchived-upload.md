# Retiring the required archive saved a waiting upload

**Found by** an independent model-run test, on real processes.

**How it showed:** With `requires_archive`, an upload waited for a dead archive. After `archives retire` it reported success for a film that only tabs had.

**Cause:** Only the admission checked the requirement. The next attempt found its own revision in the catalog, which looks like a repair.

**Fix:** Routers refuse a commit with unsaved packs, and the upload's context carries that refusal. An upload that finds its revision saved fails with it, unless it has restored a pack or is an undeletion. The rule needs no memory, so it also holds for a repeated command and a second device.

**Cost:** Without the required archive, uploading an intact, saved film again fails too.

**Test:** `upload_is_not_reported_as_saved_after_the_retirement_of_its_required_archive` (simulated).
