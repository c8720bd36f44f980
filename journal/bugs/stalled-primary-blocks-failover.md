# A silent primary kept the storefront from the promoted standby

**Found by** an independent model-run test.

**Symptom.** Requests got 503 for 100 s, also after a restart, while `psql` connected with the same URL.

**Cause.** The driver's timeout covers only TCP, so the first host used up the one deadline.

**Fix.** [Each host has its own deadline](../postgres-deadlines.md), and a slow statement's server is probed. The failover took 6 s.

**Cost.** One of an instance's 12 connections is reserved for probes.

**Test.** `instance_leaves_a_host_that_accepts_connections_but_does_not_answer`.
