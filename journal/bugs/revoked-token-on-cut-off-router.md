# A cut-off router accepted a revoked monitoring token

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** `/metrics` answered for the 60 s that the script waited (3 of 3).

**Cause:** The revocation was no `AccessDenial`, so tabs did not relay it. Making it one was not enough: tabs leave a
router that is cut off from the others, and in the script it had no session after 3 s.

**Fix:** Tabs relay it, and `dashboard --revoke` also sends it to each router that the leader has skipped. That router
keeps it as a file in its data directory. Refusing all monitoring tokens without a leader was rejected, because the
dashboard and the alerts are needed most then.

**Cost:** A request with a monitoring token waits for the router core's lock. The command waits up to 10 s for a
skipped router whose machine drops packets.

**Test:** `revoked_token_ends_on_a_router_that_only_the_operator_reaches`,
`revocation_of_a_token_reaches_a_router_without_a_leader`, `revocation_outlasts_a_restart`.

**Also:** A router that neither the operator, the leader nor a tab reaches accepts the token until it reconnects, as it
does a revoked link. The command names that router.
