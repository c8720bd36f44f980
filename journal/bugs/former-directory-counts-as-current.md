# A router's former data directory counted as current

**Found by** an independent model-run test of the operator's tools.

**How it showed:** A router that returned to the directory from before a copy elected a leader with a lagging router,
and a saved title and a revocation were lost (3 of 3). A plain `mv` counted as a reboot
(moved-directory-needs-confirmation).

**Cause:** The stamp file was named by the directory's path.

**Fix:** It is named by the cluster secret, the router's ID and its listening address. If that name is absent, a file
that records the same directory is used, so an upgrade or a new secret is no reboot. An unproven directory revokes the
stamp before it acknowledges anything.

**Cost:** The stamps of deleted directories stay for an hour. A former directory on another machine, or with another
address, is still not detected.

**Test:** `rollback_stamp::tests::proof_follows_the_router_to_another_directory_and_another_name`.

**Also:** The cluster ID and history cannot name the file, because an empty directory has neither when it must revoke
the stamp.
