# A second bootstrap started an empty cluster at a live router's URL

**Found by** an independent model-run test of the operator's tools.

**How it showed:** After a disk replacement, 6 and 9 of 20 downloads were refused, and 11 and 10 of 20 backups were
empty.

**Cause:** `catalog bootstrap` checked only its own directory.

**Fix:** It probes `router_urls`, and refuses if a router with the same secret has a catalog.

**Cost:** A bootstrap while all other routers are down is not detected.

**Test:** `restore::bootstrap_is_refused_beside_a_running_cluster`.
