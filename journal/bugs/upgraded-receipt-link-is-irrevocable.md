# A receipt's link from 0.4.0 could not be ended

**Found by** an independent model-run test.

**Symptom.** It survived a correction, and its holder could end the buyer's own links.

**Cause.** The migration took every alias for a device of the buyer.

**Fix.** [A change of address by any of them](../receipt-links.md#links-of-040) separates the aliases of 0.4.0, which keep the earlier rentals.

**Cost.** The link keeps the rentals from before the upgrade. A browser that opened a private link in 0.4.0 gets later ones only with the new receipt.

**Test.** `link_of_schema_version_7_opens_no_rental_after_a_change_of_address`.
