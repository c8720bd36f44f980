# An erased archive's former key stayed enrolled

**Found by** an independent model-run test of storage.

**How it showed:** After the only archive took a new identity, uploads into full tabs failed with a misleading error (3
of 3). Every reboot of the routers would also have awaited the dead key.

**Cause:** Nothing connected the new key to the old one.

**Fix:** The node remembers its keys outside the store (`catalog_keys.rs`) and names the former ones in its polls. A
router retires one that has been silent for 15 s, once the new key has the catalog, and never while a rollback is
possible.

**Cost:** A store that is moved elsewhere, while a new one starts at its path, needs `archives add` if it stays offline
for 15 s. If the state directory is lost too, the operator retires the key.

**Test:** `rollbacks::former_key_of_an_erased_archive_is_retired_and_not_awaited_after_a_reboot`.

**Also:** Matching by name was rejected, because packaged archives on different machines all have one path.
