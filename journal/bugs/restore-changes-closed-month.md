# A restore moved a refund to another month

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** A refund's later success or failure was booked at its creation or at the restore.

**Cause.** Stripe's refunds have no time of their last change.

**Fix.** A replay takes those times from their events, and those of disputes too.

**Cost.** One more list after a restore. Events over 30 days old are gone, and another provider's have no time.

**Test.** `replay_books_each_change_of_a_refund_or_dispute_in_the_month_of_its_event`.

For another provider it stays open. An event that was booked in January and lost, and one that first arrives in February, meet the same backup, even with a
time in the event. Only a second record of every event would tell them apart. See `known_bug_resent_event_moves_a_payment_to_the_month_of_the_restore`.
