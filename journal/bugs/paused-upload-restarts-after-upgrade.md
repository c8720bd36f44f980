# An upload that was paused for the upgrade failed on its own leftovers

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** A paused 0.1.0 upload started over after the upgrade, and failed with "quota exceeded" for a member
without a title (3 of 3).

**Cause:** Later clients salt a first upload's keys, so no chunk matched, and the migration kept the old lease.

**Fix:** The `BeginTerm` that migrates a version 1 catalog ends the leases of titles that have no revision. Logs that
0.2.0 migrated replay unchanged.

**Cost:** Such an upload still sends everything again.

**Test:** `migration::term_that_migrates_a_catalog_ends_the_leases_of_first_uploads`.
