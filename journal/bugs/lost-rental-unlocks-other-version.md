# A lost version's rental unlocked the version on sale

**Found by** an independent model-run review of the fix in `lost-rental-blocks-new-purchase.md`.

**Symptom.** The renter of a lost version claimed a free chapter of the version on sale, which had the same cut. The link
had the keys of the whole film, and the film's payment was still due a refund.

**Cause.** A version collected every rental of the same cut, including one that was being compensated because its own
revision did not play.

**Fix.** Such a rental unlocks nothing in another revision until its own returns.

**Cost.** The viewer rents the version on sale to watch more of it. A link that was issued before the storefront learned
of the loss keeps its scope until it expires.

**Test.** `rental_of_a_lost_revision_unlocks_nothing_in_another`.
