# A simulated router served a deleted title after its restart

**Found by** sweep seed 47110268. It is a defect of the simulator, not of the router, and it is not
[known-w1-revoked-link-served](known-w1-revoked-link-served.md).

**How it showed:** "its link still read 61s after its withdrawal".

| Time | Event |
| --- | --- |
| 4.4 s | Router 0 is split from routers 1 and 2 |
| 12.4 s | The owner deletes the title |
| 13.4 s | Router 2 is wiped, so no leader remains. Tabs move to router 0 and relay the denial, and it refuses the link |
| 74.5 s | The split ends |
| 74.7 s | Router 0 is killed before an election, so its catalog still has the title |
| 76.0 s | It restarts without the relayed denial, and serves a read that the viewer was retrying |

Without the last kill, the scenario breaks no promise.

**Cause:** Relayed denials are kept only in memory, because a restarted router refuses viewers until its catalog is
known to be current. The router's process decides that, and the simulator never did, so its routers served at once. On
real processes, `restarted_router_repairs_but_delivers_no_link_that_was_revoked_while_it_was_down` tests the refusal.

**Fix:** A simulated router that starts without a committed denial refuses clients until it has applied that denial.

**Cost:** None to the product. The model remains optimistic about availability: a restarted router that has every denial
serves without a leader, where a real one may wait.

**Test:** `restarted_router_serves_no_link_whose_withdrawal_it_lacks`, with the seed's unchanged scenario.
