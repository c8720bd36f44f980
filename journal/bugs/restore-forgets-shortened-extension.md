# A restore lengthened a rental that followed a revoked one

**Found by** an independent model-run test.

**Symptom.** It gained the 41 s from the revocation to the restore.

**Cause.** The heartbeat file lacked the shortening, which the restore then repeated at its own time.

**Fix.** The file has it, and a repetition shortens nothing twice.

**Cost.** One column.

**Test.** `restore_keeps_the_expiry_of_a_rental_that_followed_a_revoked_one`.
