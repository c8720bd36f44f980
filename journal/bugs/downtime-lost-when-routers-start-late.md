# Downtime was lost when the routers started late

**Found by** an independent model-run test of the storefront.

**Symptom.** After a site outage of 60 s, in which the storefront returned 20 s before the router, a rental gained 23 s.

**Cause.** The routers' silence after the start opened an outage, and the earlier heartbeat could not move its start.

**Fix.** An outage starts at the earliest time that is known.

**Cost.** None.

**Test.** `downtime_counts_from_the_heartbeat_if_the_routers_start_later`.
