# `undelete` did not name a later deletion of which no pack remained

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `undelete` returned an earlier cut with `skipped_roots: []` (2 of 2).

**Cause.** Routers omitted a deletion without any pack from their reply, so [the
report](undelete-hides-skipped-deletion.md) could not name it.

**Fix.** They omit it only if all deletions of that title [are lost](forced-undelete-takes-erased-deletion.md).

**Cost.** None.

**Test.** `undeletion_names_a_later_deletion_without_any_pack`.
