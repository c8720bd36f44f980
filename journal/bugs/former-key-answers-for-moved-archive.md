# A new store answered for a moved archive

**Found by** an independent model-run review of recent fixes.

**Symptom.** After a rollback, the archive at a moved store's former path sent that store's position at the move. Routers
ended their wait, retired the moved archive, and served a link whose revocation only it had (2 of 2).

**Cause.** That of `moved-archive-retired-on-restart.md`.

**Fix.** That bug's fix, and a node that starts forgets the keys that are current at another location on its machine.
This also holds if routers have been rolled back and do not know the later position.

**Cost.** None, since the fix of `moved-archive-never-retires-erased-key.md`.

**Limit.** A store that moved to another machine is recognized only if routers have seen it poll since their start.

**Test.** `key_of_a_store_at_another_path_is_no_former_key`.
