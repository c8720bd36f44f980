# A late PUT made a bucket's catalog unrestorable

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** A segment's PUT completed after the archive's restart, the bucket had two overlapping segments, and
the restore never ended (3 of 3).

**Cause:** The replay took a repeated entry for a missing one.

**Fix:** It skips the entries that it has applied, and files with one number are ordered by position.

**Cost:** None.

**Test:** `archive::files::tests::replays_overlapping_segments_but_no_gap`.
