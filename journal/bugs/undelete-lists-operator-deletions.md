# `undelete` listed what the operator had deleted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A title that the operator had deleted or taken down was listed as restorable (3 of 3).

**Cause.** The list lacked both checks of the restoration.

**Fix.** The router marks such titles, and the list omits them. `undelete TITLE` still gets the refusal with its cause.

**Cost.** One field in `DeletedTitleSummary`.

**Test.** `undelete_lists_no_title_that_the_operator_has_deleted_or_taken_down`.
