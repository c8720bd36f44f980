# Removing a running router ended the quorum

**Found by** an independent model-run test of the operator's tools.

**How it showed:** With one of three routers dead, `routers remove` of a running one succeeded, that router exited, and
no command worked any more (5 of 5).

**Cause:** The leader postponed the Raft change, but the removed router exited after 5 s.

**Fix:** The leader refuses a removal that leaves no responsive quorum, and a removed router keeps running while the
leader counts it as a voter.

**Cost:** None.

**Test:** `administration::removal_of_a_running_router_is_refused_if_it_would_end_the_quorum`.
