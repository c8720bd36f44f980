# A new cluster secret hid an archive's conflict

**Found by** an independent model-run review of recent fixes.

**How it showed:** After a `--backup-only` restore with a new `cluster_secret`, the archive returned with later
commands. A revoked link played, and `collect-unknown` deleted a saved title's packs, also from the archive (5 of 5).

**Cause:** The fix of archive-token-stops-delivery took a position without a valid MAC for an invented one. Positions
from an earlier secret or from 0.2.0 have none.

**Fix:** The bootstrap records a digest of its secret in the catalog. A MAC is required only while that is the current
secret, because then every real position has one. Serving on and only stopping the collection was rejected, because
revoked links would play. A key in the catalog cannot help, because the token reads the catalog.

**Cost:** In a cluster from before 0.3.0, or after a change of the secret, a holder of the archive token can stop
delivery again, as in 0.2.0. Routers cannot tell its invented position from a real one there.

**Test:** `archived_catalog::conflict_is_reported_after_a_restore_with_a_new_cluster_secret`.
