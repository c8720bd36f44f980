# One incomplete listing made an archive's titles lost until its next start

**Found by** an independent model-run test, on real processes.

**How it showed:** The first listing had status 200 and no objects. The title was `lost` and `/health` was `ok`.

**Cause:** The opening accepted a listing without the `identity` object that it had just read.

**Fix:** The opening, the search for missing records and `verify-store` share one listing, which fails without it.

**Cost:** The node exits at such a start, and its service manager starts it again.

**Test:** `store_whose_listing_lacks_its_identity_file_does_not_open`, and the script `reports/incomplete-listing-loses-titles`, which fails on 0.4.0.
