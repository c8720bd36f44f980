# A removed member's key still read the audience

**Found by** an independent model-run test.

**Symptom.** The reply had later plays and the co-producers' screeners.

**Cause.** Two actions skipped the check of membership, which also needed a published revision.

**Fix.** Every read of a title checks the signer's own proof of membership.

**Cost.** Each of them asks the routers, for at most 2 s.

**Test.** `screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing`.
