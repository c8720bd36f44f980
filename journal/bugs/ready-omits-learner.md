# `/ready` did not say why a router does not vote

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a rollback of all voters, `/ready` named the learner and the remedies for only a second, and then suggested waiting for a
leader (2 of 2). The hint to run `routers confirm` after a reboot was hidden too.

**Cause.** Once the router's core had started, its reason replaced that of the recovery.

**Fix.** `/ready` gives both, as `routers list` does.

**Cost.** None.

**Test.** `rollbacks::ready_says_why_a_rebooted_router_does_not_vote`.
