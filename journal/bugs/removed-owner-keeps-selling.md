# No member could end the sale of a removed owner's film

**Found by** an independent model-run test.

**Symptom.** Its co-producers were refused `unpublish` and `co-producer revoke`.

**Cause.** Every change needed the owner to be a member.

**Fix.** Co-producers can take access away. The removal itself still ends no sale: the manual promises that a logged delegation keeps working, and `catalog takedown` ends it. Ending sales with the removal was rejected: the operator also removes a stolen key, whose owner must keep earning until the films are uploaded under a new one.

**Cost.** None.

**Test.** `screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing`, and as an expected failure its script.
