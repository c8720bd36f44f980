# A flipped version byte stopped a router for good

**Found by** an independent model-run test of the operator's tools.

**How it showed:** The router exited at every start with "Manual upgrade required" (3 of 3).

**Cause:** redb reads the version before it verifies the header's checksum, and only its storage errors counted as
damage.

**Fix:** `UpgradeRequired` counts as damage, since no release wrote an earlier format.

**Cost:** None.

**Test:** `restore::directory_without_its_log_is_restored_and_never_confirmed`.
