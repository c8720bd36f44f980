# `unpublish` took away free subtitles that a renter had not claimed

**Found by** a model-run test of 0.3.0.

**Symptom.** The page advertised free subtitles. A viewer rented the film, the owner ran `unpublish`, and the subtitles could not be unlocked.

**Cause.** Free subtitles were a rental of their own, and a claim needs a listed offer.

**Fix.** They [belong to the rental](../free-subtitles.md).

**Test.** `rental_includes_free_subtitles_without_a_claim_and_keeps_them_after_unpublish`.
