# A restore on a new machine refunded rentals that had played

**Found by** an independent model-run test.

**Symptom.** 10 of 10 rentals that had ended before the fault were refunded.

**Cause.** Without the heartbeat files, all time since the backup was an outage.

**Fix.** That time is repaid in time. See [refund evidence](../refund-evidence.md).

**Cost.** Such rentals can be watched once more.

**Test.** `restore_without_the_heartbeat_files_refunds_no_rental_that_has_ended_since_the_backup`.
