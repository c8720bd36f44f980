# Revocations wait for archive

Found by an independent model-run test of the storefront. With the archive offline and 40 refunds queued, `rentals
--revoke` failed after 90 s.

**Cause.** The request sent the whole queue, one revocation at a time, and each waited 4 s.

**Fix.** The request sends only its own rental's tickets, and the queue goes 16 at a time. The command took 4 s.

**Cost.** None.

**Test.** `revocation_waits_for_a_suspended_delegation_and_belongs_to_its_rental`.
