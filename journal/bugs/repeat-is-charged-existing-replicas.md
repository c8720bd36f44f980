# A repeated upload was charged for replicas that existed

**Found by** an independent model-run test of a fix.

**Symptom.** On unequal tabs, repeating the upload of a `safe` film failed with "no space".

**Cause.** The booking charged existing replicas against a headroom that omits them.

**Fix.** The booking was undone, so [concurrent-revisions-exhaust-tabs](concurrent-revisions-exhaust-tabs.md) is open again.

**Test.** `tests/known-bugs/space/repeat-is-charged-existing-replicas.py`.
