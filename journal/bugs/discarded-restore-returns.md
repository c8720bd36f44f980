# A restore that the operator had given up stopped the cluster at its next restart

**Found by** an independent model-run test of [tabs as witnesses](../tabs-as-witnesses.md).

**Symptom.** Two rebooted routers were confirmed before their election, and served. After a rolling restart both refused all
sessions, because tabs still presented the abandoned restore.

**Cause.** Without a leader, the confirmation gave the checkpoint up only in memory.

**Fix.** The router logs it as soon as there is a leader. The message names the confirmation first.

**Test.** `restore_that_is_given_up_before_an_election_stays_given_up`.
