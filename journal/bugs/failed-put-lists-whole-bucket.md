# One failed PUT listed a whole bucket

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** 2,760 LIST requests in 180 s, during which the archive was offline and uploads failed (2 of 2).

**Cause:** After a failed write the follower listed every object to find the `catalog-*` files.

**Fix:** The listing starts after the packs' names.

**Cost:** None.

**Test:** `catalog_files::tests::lists_no_pack`.
