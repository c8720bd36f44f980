# A second restore locked out all paying viewers of a title

**Found by** an independent model-run test of the changes to payments, as a regression of [an earlier fix](revocation-misses-unrecorded-link.md).

**Symptom.** After a restore and one revocation, the storefront started on a snapshot from before them, or restored again while its clock
was behind. Every new link of the title's other rentals was revoked, and nobody was refunded.

**Cause.** The revoked interval started at 0, so it had every earlier ID, and only the replaced database knew that. The change had inverted
the assertion that guarded this.

**Fix.** The interval starts at the first ID that the backup lacks. The random IDs of 0.2.0 have an interval of their own, `0..1`.

**Cost.** A lost link of a clock that was behind plays until it expires.

**Remaining.** A database that lacks the record of a restore can still use IDs inside its interval: the replaced one for its rentals since
the backup, or a restored one whose clock is in that interval. The manual warns of both. It was [fixed later](restore-interval-locks-out-renters.md).

**Test.** `refund_of_a_recovered_payment_revokes_the_link_from_before_the_restore` has its assertion again, and fails without the fix.
