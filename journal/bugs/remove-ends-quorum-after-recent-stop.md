# `routers remove` ended the quorum just after another voter had stopped

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Of three voters, one was stopped and another removed at once. No command worked afterwards (3 of 3).

**Cause.** The leader counted acknowledgements that were up to 2 s old.

**Fix.** Before it accepts a removal, and before it changes the voters, the leader waits until each responsive router has
acknowledged a later heartbeat or has timed out.

**Cost.** One heartbeat per removal or change of the voters, and up to 2 s after a failure.

**Test.** `administration::removal_is_refused_just_after_another_voter_has_stopped`.
