# A failback's lost interval began too late

**Found by** an independent model-run test.

**Symptom.** It omitted the successor's payments from before the former machine's return.

**Cause.** It began when the database noticed its successor.

**Fix.** It begins when the public URL last led to the database.

**Cost.** One more write for each probe.

**Test.** `database_that_serves_again_after_another_one_is_restored`.
