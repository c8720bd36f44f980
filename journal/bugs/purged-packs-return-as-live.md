# Purged packs counted as live after a restart

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** After a deletion, its purge and a restart, `status` counted 6 packs and 3 unavailable ones, for 3 and
0 (3 of 3).

**Cause:** The stored summary of live serials ignored `PackRetained`, and skipped changes that left its version equal.

**Fix:** It follows every change of a pack. Its key has changed, so earlier summaries are rebuilt.

**Cost:** One scan of the pack table at the upgrade.

**Test:** `live_serials::tests::omits_retained_packs_and_follows_changes_that_keep_the_version`.
