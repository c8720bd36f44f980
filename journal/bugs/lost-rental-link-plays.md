# The link of a rental that a restore has lost cannot be revoked

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** It plays until its expiry, and the owner's list lacks it.

**Cause.** Free, credited and voucher rentals have no second record.

**Fix.** In part. A chapter's refund now revokes the ID of the film that it may have paid for, and [a voucher](restore-revives-used-vouchers.md) gives nobody else a rental. Recording each ID at the routers and revoking the lost ones was rejected. For free offers, any anonymous request would cost a Raft command and a permanent row. For vouchers it would stop viewers in the middle of a confirmed rental, to allow a revocation that nobody has asked for.

**Cost.** One marker for each refunded chapter from before a restore.

**Test.** `refund_of_a_chapter_stops_the_link_of_a_credited_film_that_a_restore_has_lost`, and as an expected failure `known_bug_lost_rental_of_a_voucher_cannot_be_revoked_until_it_is_claimed_again`.
