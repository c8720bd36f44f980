# A router that returned after a rollback of the voters kept its longer log

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It applied no new command, and its higher index made all voters unready. A new revocation was confirmed and not
enforced, and uploads failed (3 of 3).

**Cause.** Routers compared the indexes of two different logs, and compared digests only at equal indexes.

**Fix.** Before it is admitted, and every 5 s, a router checks that a confirmed leader's log reaches the entry that it had
applied before it asked. If not, it moves its files aside and copies the leader's catalog, as it does for a different digest.
[Most voters](rolled-back-sole-voter-displaces-majority.md) must lack that entry too. Staying unready instead was rejected, because the evidence disappears when the leader's
index passes.

**Cost.** Without an archive, the rolled-back commands exist only in the files that were moved aside. A router that was
paused and not restarted can keep its log for 5 s after it resumes.

**Test.** `router_that_returns_with_a_discarded_log_copies_the_catalog_of_the_leader`, with the third of three voters.
