# The removal of a draining voter beside a dead one committed and then timed out

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `routers remove` failed after 30 s, and the restarted router served nobody (3 of 3). No data was lost.

**Cause.** The removal of a silent voter is always accepted. [An earlier fix](removal-beside-draining-router.md) made
draining voters count as silent, although they still acknowledge the command.

**Fix.** That exception applies only to a voter that does not answer.

**Cost.** None.

**Test.** `removal_is_refused_beside_a_draining_voter`, with routers in one process.
