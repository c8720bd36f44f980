# Refund revocation dropped

Found by an independent model-run test of the storefront. A refunded rental's link played again after `member add`.

**Cause.** A refused revocation was dropped, although a suspended delegation can return.

**Fix.** It stays queued, and waits while its title is deleted or not delegated.

**Cost.** The link plays between the return and the next check of the title.

**Test.** `revocation_waits_for_a_suspended_delegation_and_belongs_to_its_rental`.
