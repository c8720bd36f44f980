# A renter could neither play nor rent a version with another picture and fewer tracks

**Found by** an independent model-run test.

**Symptom.** The checkout said that the rental included it, and the link was for the earlier version.

**Cause.** The rule for sales compared tracks, but not content.

**Fix.** [One rule](../sale-admission.md) compares both.

**Cost.** None.

**Test.** `sales_and_links_agree_on_what_a_rental_covers_in_another_version`.
