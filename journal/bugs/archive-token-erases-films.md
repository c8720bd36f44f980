# The archive token let a node become a pack's only holder

**Found by** an independent model-run audit, from reading.

**How it showed:** With the operator's archive offline and two further nodes enrolled, uploads evicted last replicas that only those two then had.

**Cause:** A node could declare itself a bucket, and any two archives' receipts sufficed.

**Fix:** A last replica needs receipts from every enrolled archive, and only the operator declares redundancy; see [the rules for archives](../single-store.md). In a cluster that has no archive of its own, the token can still enroll two nodes.

**Why the rest stays:** Routers cannot tell two nodes of the operator from two that another holder of the token has started, so any fix needs a further act of the operator: an approval of each node, or a token for each. Until then,
clusters that follow the manual would refuse uploads beside two archives, and a new command is needed. Routers with TLS now require an archive by default, so only a cluster that has opted out or retired its last archive is exposed.

**Cost:** With three or more archives, each rehashes the pack, and one that is offline stops the eviction of last replicas until it is retired.

**Test:** `last_replica_stays_while_an_enrolled_archive_lacks_its_pack` (simulated). `nodes_that_the_token_enrolls_replace_no_last_replica` is the expected failure.
