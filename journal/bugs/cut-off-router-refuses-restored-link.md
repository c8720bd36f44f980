# A cut-off router called a restored link revoked

**Found by** an independent model-run test of request histories under faults.

**How it showed:** After `member remove --revoke-since`, a cut and `member add`, 7 to 14 of 30 downloads failed with
"the link has been revoked" (4 of 4).

**Cause:** A router without a majority reported every revocation as final. But `member add` undoes those of a removal,
and a relayed takedown or deletion, which can be undone too, was reported as a revocation.

**Fix:** These are `AccessError::Suspended`, which such a router reports as unavailable, so the viewer asks another.
Revocations of a ticket or a delegate are permanent, stay final, and are checked first.

**Cost:** While no router has a majority, a removed member's link fails as unavailable instead of revoked.

**Test:** `router_without_a_majority_calls_only_a_permanent_revocation_final`.
