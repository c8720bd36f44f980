# `routers remove` ended the quorum beside a draining router

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One of three voters had got SIGTERM. The removal of another succeeded, and the cluster had no leader once the
first had exited (2 of 2).

**Cause.** A draining router answers heartbeats until it exits.

**Fix.** That of [removal-beside-full-disk-ends-quorum](removal-beside-full-disk-ends-quorum.md).

**Cost.** None beyond that fix.

**Test.** `removal_is_refused_beside_a_draining_voter`, with routers in one process.
