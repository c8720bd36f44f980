# A second return to 0.2.0 refunded rentals that had played

**Found by** an independent model-run test of [an earlier fix](restored-copy-counts-downtime-as-service.md), which caused it.

**Symptom.** After two returns with the same backup, a rental that had played to its end under 0.2.0 was due a refund.

**Cause.** The second upgrade recorded the backup's schema cookie, so the third took the database for a file copy that nobody had served.

**Fix.** The record keeps the lowest cookie.

**Cost.** A file copy of such a database, which the manual's backup is not, is identical to it. The downtime before its restore counts as service.

**Test.** `every_return_to_the_earlier_release_counts_as_service`, which fails without the fix.
