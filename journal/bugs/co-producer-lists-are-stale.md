# Lists of co-productions and screeners showed rights that had ended

**Found by** an independent model-run test.

**Symptom.** `co-producer titles` listed a film just after a restore had lost the removal, and `co-producer list` did not show the owner's `revoke --link`.

**Cause.** Neither asked the routers.

**Fix.** The first checks the unconfirmed films, and gets 503 until the routers have answered. The second asks about each running screener for up to 2 s.

**Cost.** One request to a router for each running screener of a listed film.

**Test.** `restored_storefront_lists_no_co_production_that_the_routers_have_not_confirmed`, `screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing`.
