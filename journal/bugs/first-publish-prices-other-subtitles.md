# A first `publish` that priced one subtitle track charged for all

**Found by** an independent model-run test.

**Symptom.** `--offer subtitle:fr=1` made the German track cost 1.00 too.

**Cause.** Every track of a first listing counted as added by a revision, and got the highest price.

**Fix.** The tracks of a first listing are free unless the command prices them.

**Cost.** Listings that were saved with the wrong price keep it.

**Test.** `first_listing_leaves_the_subtitles_that_it_does_not_price_free`.
