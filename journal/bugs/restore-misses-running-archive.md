# A restore missed an archive that was already running

**Found by** an independent model-run test of the operator's tools.

**How it showed:** With five routers, the cluster started on a lagging archive's catalog, and a second restore never
ended (3 of 3).

**Cause:** Each empty router held a poll for 4 s, so the archive did not reach the restored one within its 5 s.

**Fix:** A router without a leader that is not admitted refuses a poll at once. A lagging archive that has followed only
the routers' own commands is included in the other; see restore-ignores-forked-log.md.

**Cost:** None. For routers whose machines drop packets, see restore-misses-archive-behind-dead-routers.md.

**Test:** `archive::feed::tests::empty_router_refuses_a_poll_without_waiting_for_a_leader`.
