# A frozen owner revoked links as its own delegate

**Found by** an independent model-run test of the guards.

**How it showed:** During a takedown, or after `member remove --trust-key`, the key signed a delegation to itself and
ended a link for good (4 of 4).

**Cause:** A delegate's revocation must work on a frozen title, for refunds, and it named only a ticket ID.

**Fix:** It names the delegate too, and ends only a ticket that this delegate signed. A storefront therefore cannot end
a screener either.

**Cost:** One more row lookup per check of a rental.

**Test:** `frozen_owner_s_delegate_revokes_no_link_of_another_issuer` (simulated).

**Also:** Such a request still succeeds and adds a row, which matches no other issuer's link.
