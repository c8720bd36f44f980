# A withdrawal succeeded although the tabs followed other routers

**Found by** an independent model-run test of request histories under faults.

**How it showed:** With three of seven routers cut off, the three kept the leader and confirmed a takedown, while all
tabs had moved to the other four. The title played 65 s later (3 of 3).

**Cause:** Raft counts voters and tabs count routers, and the leader skipped any number of silent routers.

**Fix:** A withdrawal succeeds only if the routers that applied it are the majority by the tabs' rule (`is_majority`),
and names the others. Otherwise it fails with "committed, not yet enforced".

**Cost:** Above five routers, withdrawals report failure while most routers are silent.

**Test:** `propagation::tests::withdrawal_names_skipped_routers_and_fails_if_tabs_follow_those`.

**Also:** The leader cannot tell a dead router from an isolated one, so a skipped router that still runs keeps granting
until it reconnects.
