# A repeated `routers remove` said that a voter was not in the cluster

**Found by** a model-run test, as a lead that the test below confirmed.

**Symptom.** After "may still be a voter", the same command answered "not in the cluster". Stopping that router could
then end the quorum.

**Cause.** The command looked only at the catalog, which drops the router before the voters change.

**Fix.** For an ID that the catalog lacks, the command first waits until a majority of the voters excludes it, and
otherwise repeats "may still be a voter".

**Cost.** A mistyped ID gets that message after 30 s if the operator's machine reaches no majority of the voters.

**Test.** `commands::routers::tests::repeated_removal_waits_while_the_router_is_a_voter`.
