# `routers remove` ended the quorum beside a voter with a full disk

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One of three voters had a full disk. The removal of another was committed, and no command succeeded afterwards
(2 of 2).

**Cause.** The leader counted every router that answers heartbeats and trails by few entries. One that cannot write does
both.

**Fix.** Before a removal, and again before any change of the voters, the leader asks each router whether it is draining or
has a failing write, and counts only the others.

**Cost.** One round trip for each check, or 2 s if a router has just become silent. One field in wire version 3.

**Test.** `machine_faults::removal_is_refused_beside_a_voter_with_a_full_disk`.
