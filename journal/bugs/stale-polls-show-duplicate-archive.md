# A restarted archive could take its ended process for a duplicate

**Found by** a model-run review, and confirmed by a unit test only.

**Symptom.** Three routers that had each missed other polls of the ended process made the node conclude that it is a copy. It
would take a new identity, or exit in a bucket.

**Cause.** The node counted distinct polls across routers, although only a change on one router shows that the sender runs.

**Fix.** It counts them for each router.

**Cost.** A copy that changes routers is detected a few polls later.

**Test.** `routers_that_missed_different_polls_of_an_ended_process_show_no_duplicate`.
