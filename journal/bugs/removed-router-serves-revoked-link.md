# A router that had just been removed served revoked links

**Found by** an independent model-run test.

**Symptom.** For 4 s after a revocation that named no skipped router.

**Cause.** It served until its exit, from a catalog that got no more entries, and withdrawals awaited only Raft's nodes.

**Fix.** The core ends and refuses all sessions when it applies its removal, or learns of it from the leader. The leader
keeps the router as a Raft node until it has applied the removal or is silent, so each withdrawal in between awaits or
names it.

**Cost.** Its peers move to their standbys without a drain.

**Test.** `router_ends_its_sessions_when_it_applies_its_removal`.
