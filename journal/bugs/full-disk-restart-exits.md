# full-disk-restart-exits

**Found by** an independent model-run test of the core.

**Symptom.** A follower that was restarted on a full disk sometimes exited with "cannot write the Raft log" instead of waiting for
space.

**Cause.** The follower had applied entries whose log write was still waiting, so Raft purged the log at the next start. Opening
the store was retried, and writes waited for space once Raft ran, but this write came between the two.

**Fix.** Writes wait for space from before Raft's start, while `/ready` names the cause. A canceled start ends the wait, so that
SIGTERM still stops the router.

**Cost.** None.

**Test.** `start_waits_for_space_to_purge_a_log_that_is_behind_the_catalog` in `crates/apps/router/src/raft/replica.rs`.
