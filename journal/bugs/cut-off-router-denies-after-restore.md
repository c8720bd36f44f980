# Restored routers refused a title that no catalog had taken down

**Found by** an independent model-run test.

**Symptom.** A router of the former cluster was cut off from the others and still reached tabs. The restored routers
answered "revoked".

**Cause.** Heartbeats that tabs relay carry denials. Their key depended only on the cluster secret, which a restore
keeps.

**Fix.** The key also depends on the log's history, so routers of different histories ignore each other's heartbeats.

**Cost.** None.

**Test.** `denials_of_a_router_that_a_restore_has_replaced_are_ignored`.
