# A restore refunded a rental that had played before its film was deleted

**Found by** an independent model-run test.

**Symptom.** The backup lacked its payment or its first link.

**Cause.** The restore gave it a new period, and the deletion, which has no date, seemed to cut that short.

**Fix.** A revision remembers the gap until it is seen to play. Meanwhile only a rental that cannot have ended is refunded, and the others' payments are listed as undecided.

**Cost.** The operator decides those, also for a rental that never played.

**Test.** `deletion_before_a_restore_refunds_only_a_rental_that_cannot_have_ended`, and the property test.
