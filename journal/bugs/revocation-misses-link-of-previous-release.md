# A revocation misses the link of a rental that 0.2.0 started after the backup

**Found by** an independent model-run test of [an earlier fix](revocation-misses-link-after-restore.md), which was
incomplete.

**Symptom.** A viewer paid between the backup and the upgrade. After a restore of that backup and a repeat of the payment's
event, `rentals --revoke` succeeded, and the link still downloaded 35 s later.

**Cause.** The migration kept 0.2.0's random ticket IDs, which are outside the lost interval.

**Fix.** An upgrade gives each rental an ID from the current time, so later links are in the interval. It also saves the
random IDs in `upgrade-v1.json`. A restore of an earlier schema copies the lost ones to `lost_tickets`, and the title's
next refund or revocation includes them.

**Rejected by reasoning.** Revoking all IDs that encode no plausible time misses the random ones that happen to encode one.

**Cost.** An upgrade adds one row and one file entry for each rental. IDs that nothing has recorded are
[still missed](revocation-misses-unrecorded-link.md).

**Test.** `revocation_includes_the_ticket_ids_that_the_earlier_release_created_after_the_backup`.
