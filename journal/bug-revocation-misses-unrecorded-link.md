# A revocation misses a link whose ID nothing has recorded (open)

**Found by** a model-run audit of the journal, as the remainder of [an earlier fix](bug-revocation-misses-link-of-previous-release.md).

**Symptom.** After a restore of the storefront, `rentals --revoke` succeeds, and a link from after the backup plays until it expires.

**Cause.** The restore revokes lost ticket IDs by the time that they encode. An ID of 0.2.0 is random, and is known only if an upgrade saw
its rental and the data directory survived. An ID that a wrong clock put outside the lost interval is missed too.

**Attempts.** The interval and the upgrade's record of IDs cover all other cases. Revoking every ID except those of later rentals would
need a denylist entry whose range moves with the routers' clocks, and was not built. `revoke --delegate` stops such a link, but also every
other rental of the title.

**Test.** `revocation_includes_a_ticket_id_of_the_earlier_release_without_the_data_directory`, which is expected to fail.
