# One refused refund blocked all statements

**Found by** an independent model-run test.

**Symptom.** After a restore had lost a title, each reconciliation failed on a disputed payment for it.

**Cause.** No row recorded that refund, so the reconciliation repeated it until it succeeded.

**Fix.** The payment is held in a row, and a dispute settles it like a refund. Reconciliation sends no refund.

**Cost.** None.

**Test.** "a restore rebuilds a lost revision, and holds the payments for a lost title".
