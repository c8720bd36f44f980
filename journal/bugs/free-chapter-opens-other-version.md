# A free chapter opened the whole of a version that was still for sale

**Found by** an independent model-run test.

**Symptom.** The renter of an earlier version claimed chapter 1 of a restored one, and played all of it.

**Cause.** Links needed only equal times, and sales needed the tracks too.

**Fix.** [One rule](../sale-admission.md) says what a rental covers.

**Cost.** Subtitles that only a version with other tracks has can no longer be bought with the earlier rental.

**Test.** `sales_and_links_agree_on_what_a_rental_covers_in_another_version`.
