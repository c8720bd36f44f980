# A read-only copy's backup was dated now

**Found by** an independent model-run test.

**Symptom.** Its restore omitted everything since the takeover from the lost interval.

**Cause.** The backup ignored that state.

**Fix.** It has the time at which the public URL last led to the database.

**Cost.** None.

**Test.** `backup_of_a_read_only_database_is_as_old_as_its_last_service`.
