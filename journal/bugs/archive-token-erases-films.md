# The archive token let a node become a pack's only holder

**Found by** an independent model-run audit, from reading.

**How it showed:** With two nodes that only the token had enrolled, uploads evicted last replicas that only those two then had.

**Cause:** A node could declare itself a bucket, and any two archives' receipts sufficed. Requiring every enrolled archive protected only clusters with one of their own.

**Fix:** Only archives that the operator's key has approved back a pack; see [the rules for archives](../single-store.md#approval).

**Cost:** A new cluster needs `archives approve` for two nodes before its catalog can exceed its tabs, and again for a node whose store was erased. The refusal of an upload names that command.
With three or more archives, each rehashes the pack, and one that is offline stops the eviction of last replicas until it is retired.

**Tests** (simulated): `nodes_that_the_token_enrolls_replace_no_last_replica_until_two_are_approved`, `unapproved_archives_back_no_pack_in_demand_mode` and
`last_replica_stays_while_an_enrolled_archive_lacks_its_pack`. `upgrade_approves_only_the_archives_that_were_enrolled_before_it` covers the migration.
