# A leftover temporary file kept an erased archive's key enrolled

**Found by** an independent model-run test of recent changes.

**Symptom.** After a kill during the write of the key record, and the erasure of the store, routers never retired the former
key (3 of 3).

**Cause.** The node took the temporary file for another location's record, and so the store for a moved one.

**Fix.** It skips temporary files.

**Cost.** None.

**Test.** `temporary_file_is_no_record_of_another_location`.
