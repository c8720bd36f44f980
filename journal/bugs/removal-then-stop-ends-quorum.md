# Stopping a router just after its removal ended the quorum

**Found by** an independent model-run test of recent fixes, on real processes.

**How it showed:** With two voters, or four of which one was down, `routers remove ID` and an immediate SIGTERM left no
leader, 7 of 7.

**Cause:** The command ended when the catalog had committed the removal. The change of the voters follows, and needs the
removed router's vote there. An earlier fix had delayed that change by a heartbeat, which exposed the race.

**Fix:** The command waits until a majority of the new voters reports the final set. The client waits, not the leader,
because the router that answers the request may be the one that exits.

**Cost:** The command takes as long as the change, and must reach a majority of the voters at their registered URLs.
Otherwise it fails after 30 s, and says to keep the router running until it exits.

**Test:** `administration::removed_router_is_no_voter_when_the_command_succeeds`.
