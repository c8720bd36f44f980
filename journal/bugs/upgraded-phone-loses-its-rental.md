# A phone from 0.4.0 lost the rental that it had paid for

**Found by** an independent model-run test.

**Symptom.** After another address on the laptop it had no rental, and was sold its film again.

**Cause.** The first fix of `upgraded-receipt-link-is-irrevocable` separated it, and 0.4.0 had not recorded its purchase.

**Fix.** [A change of address by any of them](../receipt-links.md#links-of-040) separates the aliases of 0.4.0, which keep the earlier rentals.

**Cost.** See that bug.

**Test.** `link_of_schema_version_7_opens_no_rental_after_a_change_of_address`.
