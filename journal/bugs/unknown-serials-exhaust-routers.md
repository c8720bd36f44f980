# unknown-serials-exhaust-routers

**Found by** an independent model-run test of the guards.

**Symptom.** 160 anonymous sessions reported invented serials as unreadable, and exhausted a router's 2 GiB in 100 s.

**Cause.** Every report became a replicated exclusion, limited per tab only, although identities are free.

**Fix.** Only a known pack is excluded. `gateway/claim_budget.rs` charges exclusions, unknown serials and the inventories of untrusted tabs
to their network (16 MiB) and gateway (96 MiB). Beyond that a statement is dropped, and a registration with new packs is refused.

**Cost.** A party with six networks can keep returning tabs with packs from registering at one gateway, while its own stay connected. Empty
tabs and tabs that the directory knows are not affected.

**Tests.** `router-core/tests/claims.rs`: `unverified_inventories_are_limited_per_network`.
`durability/audits.rs` (simulated): `routers_replicate_only_the_unreadable_packs_that_exist`.
