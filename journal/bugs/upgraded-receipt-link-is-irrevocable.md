# A receipt's link from 0.4.0 could not be ended

**Found by** an independent model-run test.

**Symptom.** It survived a correction, and its holder could end the buyer's own links.

**Cause.** The migration took every alias for a device of the buyer.

**Fix.** [One rule](../receipt-links.md#which-links-have-ended): the aliases of a viewer with a receipt count as having come through it.

**Cost.** A change of address also separates the browsers that had opened a private link in 0.4.0. The new receipt joins them again.

**Test.** `link_of_schema_version_7_lasts_until_its_sender_gives_another_address`.
