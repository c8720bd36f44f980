# A backup from before a loss canceled its refunds

**Found by** a model's reading of the restore.

**Symptom.** Rentals that had ended during the loss were not refunded when the title was deleted.

**Cause.** Only the database had the time of the leader's first confirmation.

**Fix.** The heartbeat files have it too. Without them, the payments are listed as undecided.

**Cost.** The 30 days count again from the restore.

**Test.** `backup_from_before_a_loss_keeps_or_lists_the_refund_of_a_rental_that_has_ended_in_it`.
