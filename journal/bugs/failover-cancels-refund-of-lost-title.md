# A failover during a loss canceled the refunds of rentals that had ended in it

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** After a failover or a restore during a takedown, the title's deletion gave those viewers neither time nor money.

**Cause.** A restore deleted every confirmed loss, so the next check started it anew, after those rentals' ends.

**Fix.** A loss that the heartbeat files show to continue keeps its start and its confirmed duration. The first version also
started a loss that the backup predates at the files' time. The money property test then found a refund without evidence,
because the files do not say whether the leader had confirmed that loss.

**Cost.** None. With a backup that predates the loss, the rentals that ended in it are still not refunded.

**Test.** `restore_during_a_loss_keeps_the_refund_of_a_rental_that_has_ended_in_it`.

The script `restore-cancels-refund-of-lost-title` shows the same for a restore beside the heartbeat files.
