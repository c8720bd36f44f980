# Silent connections to a live PostgreSQL stopped the storefront for 60 s

**Found by** an independent model-run test.

**Symptom.** 89 of 150 requests got 504 or 502.

**Cause.** A probe accepted any answer of the server.

**Fix.** A statement [fails after 4 s](../postgres-deadlines.md#a-silent-connection-to-a-live-server) if its backend is idle or gone, and its connection has no traffic.

**Cost.** Behind a balancer that sends the probe to another server, a statement of over 4 s fails.

**Test.** `statement_fails_if_only_its_connection_is_silent_but_not_if_it_is_slow`.
