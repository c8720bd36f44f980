# The headroom counted spare replicas on two tabs as space on three

**Found by** an independent model-run test, on real processes.

**How it showed:** With a headroom of 93 MiB, 54 MiB of replicas failed after 31 s.

**Cause:** It assumed that evictable replicas were spread over all tabs.

**Fix:** Gateways measure them per tab; see [one model of space](../space-model.md).

**Cost:** Up to 2,048 lookups a second on each gateway.

**Test:** `headroom_excludes_spare_replicas_on_fewer_than_three_tabs` (simulated).
