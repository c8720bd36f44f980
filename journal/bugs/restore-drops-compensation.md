# A restore dropped the compensation of an outage

**Found by** an independent model-run test of the storefront.

**Symptom.** An outage of 45 s after the backup had extended one rental and made another due a refund. A restore, or
the repetition of one, undid both.

**Cause.** The `heartbeat` file counted as proof of service since the backup, but only the lost database had the
outage. A first fix counted the whole lost interval as downtime instead, which refunds rentals that played.

**Fix.** Each heartbeat copies the rentals' compensation to the file, and a restore copies it back. See
`restore-overcompensates-after-title-outage.md`, also for the cost.

**Test.** `repeated_restore_compensates_each_outage_since_the_backup_once`,
`restore_after_many_outages_refunds_a_rental_that_ended_in_the_first`.
