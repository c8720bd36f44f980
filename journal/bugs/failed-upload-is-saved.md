# An upload that was "not saved" was the latest revision

**Found by** an independent model-run check of recorded histories.

**Symptom.** A tab closed while the archive copied a committed revision. The command said "not saved", and `grant`
served the revision.

**Cause.** The command line labelled every error but a stall as "not saved".

**Fix.** The uploader tracks its `CommitState`, and `explain_failure` words the error from it for the command line and
Studio: not saved, perhaps in effect, or in effect but not confirmed. With two tabs the upload still fails, because P1
needs three.

**Cost.** None.

**Test.** `receipts::failure_after_the_commit_says_that_the_revision_is_in_effect`.
