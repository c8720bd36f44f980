# A revocation missed a link whose ID nothing had recorded

**Found by** a model-run audit of the journal, as the remainder of [an earlier fix](revocation-misses-link-of-previous-release.md).

**Symptom.** After a restore of the storefront, `rentals --revoke` succeeded, and a link from after the backup played until it expired.

**Cause.** The restore revoked the ticket IDs whose time was between the backup and the restore. An ID of 0.2.0 is random, and was known
only if an upgrade saw its rental and the data directory survived. An ID from a wrong clock was missed too.

**First fix, in 0.3.0.** An ID was the time in units of 16 µs, so all times up to 2112 need only 2^48 of the 2^64 IDs. Every other ID has the time 0.
Besides the lost interval, a restore revokes the interval `0..1`, which has the random IDs of 0.2.0.
`rentals --revoke` names the lost intervals, and says that one of their links may still play.

**What it missed.** An ID that encodes a time outside the lost interval: that of a clock which was ahead or behind,
and 1 in 65,536 random ones. Such a link has the same signer, delegation and kind of ID as one of another rental, so no rule on
IDs can refuse it and accept all of those. That needs a further signed claim in tickets. `revoke --delegate` stops the link, but also every
other rental of the title.

**Failed attempt.** One interval from 0 to the restore also included the IDs of a clock that was behind, but it
[locked out paying viewers](second-restore-locks-out-renters.md).

**Rejected by calculation.** With the former IDs, an interval from 0 would have included 10% of the random ones.

**Its cost.** The first refund or revocation of a title after a restore also stops all of its links of 0.2.0, and players fetch new
ones. Each new ID takes 16 µs, so that it is unique; an upgrade or restore makes one for each rental.

**Fix.** Each ticket [names its rentals](../rental-revocation.md), so no link needs a record or a time.

**Test.** `revocation_after_a_restore_stops_the_lost_links_of_the_rental_and_no_others`, with a clock that is a day behind, correct and a
day ahead. It replaces two expected failures, which simulated the lost IDs.
