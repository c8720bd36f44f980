# `undelete` silently restored an earlier deletion

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** If a title's latest deletion had lost packs, `undelete` restored an earlier one, and the owner could take
it for the latest.

**Cause.** The report did not mention the choice.

**Fix.** The report names each later deletion, in its text and in `skipped_roots`. That first omitted
[erased deletions](undelete-hides-erased-deletion.md) and [resumed runs](resumed-undelete-omits-skipped-roots.md).

**Cost.** None.

**Test.** `deleted_titles::undeletion_restores_the_listed_deletion_instead_of_a_later_lost_one`.
