# An outdated router erased an undeleted title

Found by an independent model-run test of the operator's tools. A router that had missed an `undelete` restarted first,
and the tabs lost all 9 replicas of the live title within 5 s.

Cause: each gateway discarded a deleted title's packs on its own catalog, on the assumption that a deletion is final.

Fix: gateways discard only removed packs, and only with a current catalog. A deleted title's packs pass the
coordinator's deletion gate: nonces, a read barrier, a second look at the catalog, an archive's receipt, and then the
orders. The barrier follows the nonces, so the tab's own clock bounds its age. The gateway also verifies the replica's
state, and refuses to delete an excluded replica that was another deletion's witness within 5 s. That exact rule
replaced a delay of 5 s after every change of state, which would have slowed each move off a tab above its quota.
Applying it to every new registration delayed the deletion of damaged replicas past an existing test's limit, so it
covers only tabs that changed their gateway.

Cost: deleted titles stay on tabs while there is no leader.

Tests: `retention::router_without_a_leader_deletes_no_replica_of_a_deleted_title` and
`retention::unconfirmed_router_discards_nothing_until_its_catalog_is_current`. The witness rule has no test of its own.
