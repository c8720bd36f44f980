# `undelete --force` took a deletion without any pack

**Found by** an independent model-run test of recent changes.

**Symptom.** Of two lost deletions it restored the later, erased one instead of the one with surviving packs (2 of 2).

**Cause.** A regression of [listing erased deletions](undelete-hides-erased-deletion.md).

**Fix.** Routers list an erased deletion only beside one of its title that is not lost.

**Cost.** None.

**Test.** `forced_undeletion_does_not_take_a_deletion_without_any_pack`.
