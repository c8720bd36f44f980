# A second device could not end a receipt's link from 0.4.0

**Found by** an independent model-run test.

**Symptom.** The mistyped address's link played later rentals after a correction on the phone, or after one that preceded the upgrade.

**Cause.** The phone counted as a receipt's recipient. 0.4.0 recorded no correction.

**Fix.** [A change of address by any of them](../receipt-links.md#links-of-040) separates the aliases of 0.4.0, which keep the earlier rentals. The second case stays open. Refusing all aliases as links once an address is given would end the receipts and saved private links of every returning viewer.

**Cost.** None.

**Test.** `link_of_schema_version_7_opens_no_rental_after_a_change_of_address`, and as an expected failure `known_bug_link_of_schema_version_7_outlives_a_correction_before_the_migration`.
