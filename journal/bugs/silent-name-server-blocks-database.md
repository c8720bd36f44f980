# One silent name server of two kept the storefront from the standby

**Found by** an independent model-run test.

**Symptom.** Requests got 503 for as long as it was observed.

**Cause.** The driver resolved each host with `getaddrinfo`, which took 5 s.

**Fix.** Hosts are resolved like routers' names, [each with its own deadline](../postgres-deadlines.md).

**Cost.** None.

**Test.** `instance_leaves_a_host_that_accepts_connections_but_does_not_answer` covers the deadlines, and `driver_gets_the_addresses_of_a_host_name` the resolver. Only the finder's script has the name servers.
