# A router with a full disk ignored SIGTERM

**Found by** an independent model-run test of the operator's tools.

**How it showed:** It logged "draining" and still ran 10 minutes later (6 of 14 stops).

**Cause:** Raft's shutdown waited for a write that was retried for ever.

**Fix:** Such writes fail once the router shuts down.

**Cost:** None.

**Test:** `machine_faults::router_with_a_full_disk_exits_on_sigterm`.
