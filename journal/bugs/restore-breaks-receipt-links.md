# After a restore, a receipt's link opened nothing

**Found by** an independent model-run test.

**Symptom.** Stripe's record restored the rental, but its link got "No rental belongs to this link".

**Cause.** The link was a random token that only the database knew.

**Fix.** The link [names its viewer](../receipt-links.md), under a MAC of the storefront's key.

**Cost.** The code has 86 characters instead of 32. A restore also undoes a link's revocation, until the address is given again after that link has been opened.

**Test.** `link_opens_after_a_restore_that_lacks_it_and_only_if_it_is_authentic`.
