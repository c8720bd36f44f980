# After a restore, a new store at a moved archive's former path got it retired

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The routers retired the moved archive at its first 15 s of silence, without the check for sole copies (3 of 3).

**Cause.** They recognize [a moved store](moved-archive-retired-on-restart.md) by a later index in its polls, and a
restore starts the indexes at 0.

**Fix.** They compare the history, and then the index.

**Cost.** None.

**Test.** `moved_store_is_not_retired_by_a_new_store_at_its_former_path_after_a_restore`.
