# Admission subtracted the whole catalog from the headroom

**Found by** an independent model-run test, on real processes.

**How it showed:** With a headroom of 120 MiB and a backed catalog of 135 MiB, a file of 1 MiB was refused.

**Cause:** The limit was derived from the required bytes, as if every pack had three replicas.

**Fix:** The limit is the catalog's length plus a third of the headroom, both from one update.

**Cost:** None.

**Test:** `upload_within_the_headroom_is_admitted_beside_a_backed_catalog` (simulated).
