# One IPv6 household escaped the proxy's limits

**Found by** an independent model-run test, as a lead.

**Symptom.** By the configuration, each address of a /64 had limits of its own.

**Cause.** The key was the whole address.

**Fix.** It is the first 8 bytes, as for the storefront's queues.

**Cost.** Viewers on one /64 share the limits, like those behind one IPv4 address.

**Test.** `packaging/test-nginx`.
