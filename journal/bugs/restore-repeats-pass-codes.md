# A restore repeated a pass's codes

**Found by** an independent model-run test.

**Symptom.** `pass voucher` printed three codes that had been given out since the backup.

**Cause.** A code was derived from the number of rows.

**Fix.** It is derived from a random salt in its row. Mixing in a restore's ID would have missed a rollback that nobody has noticed.

**Cost.** 20 bytes for each code.

**Test.** `code_that_a_restore_has_lost_is_not_created_again`.
