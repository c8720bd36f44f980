# An owner undid the operator's deletion

**Found by** an independent model-run test of the guards.

**How it showed:** After `catalog delete`, a takedown failed and `undelete` succeeded (3 of 3).

**Cause:** A takedown needed a live title, and a deletion did not record its requester.

**Fix:** A deleted title can be taken down. `OperatorDeletions` refuses `undelete` until `catalog takedown --lift`.

**Cost:** Deletions by earlier releases have no such record, so they need a takedown.

**Test:** `title_that_its_owner_has_deleted_can_be_taken_down`,
`owner_restores_what_the_operator_has_deleted_only_after_a_lift`.
