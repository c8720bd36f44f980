# A restore refunded rentals that played, if a title was unavailable since the backup

**Found** during the fix in `restore-drops-compensation.md`.

**Symptom.** In virtual time, a rental of 100 s lost 10 s to a denial after the backup, was extended, and played to its
end. After a restore, its payment was due a refund. The rentals of other titles were treated alike.

**Cause.** The `heartbeat` file had the outages of the whole service, but only the time of the latest change in any
revision's availability. If the backup lacked that change, the whole lost interval counted as downtime. The same happened
after more than 30 outages, and a denial right after a restore counted from the backup's last check.

**Fix.** The file has one record for each rental: its total extension, whether it is due a refund, and the start of a loss
that has not ended. Each heartbeat writes the records that changed, and a restore copies them before it serves a request.
Nothing is replayed, so the number of outages and revisions that the backup lacks does not matter.

**Cost.** 64 bytes for each rental, and one `fdatasync` in a heartbeat that follows a change. The first heartbeat after
the upgrade or a restore writes all records. If the data directory is lost, the whole lost interval still counts as
downtime, because nothing shows that the storefront ran.

**Test.** `restore_after_a_denial_refunds_no_rental_that_played`, `restore_after_many_outages_refunds_no_rental_that_played`,
`denial_after_a_restore_refunds_no_rental_that_played_before_it`,
`restore_compensates_the_loss_of_a_revision_that_the_backup_lacks`, and random histories in
`restore_keeps_each_rentals_compensation_and_partial_losses_conserve_payments`.

One case of `downtime_before_a_restore_counts_from_the_latest_heartbeat_that_survives` expected the old fallback: 60 s from
the backup for a rental that a denial had blocked for 69 s. It now expects a due refund during the denial, and 69 s after it.
