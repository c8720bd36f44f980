# Rentals that had ended before the backup were undecided

**Found by** an independent model-run test.

**Symptom.** The operator was asked to refund them.

**Cause.** The rule for running rentals was also true of expired ones.

**Fix.** It applies only to those that reach into the gap.

**Cost.** None.

**Test.** `rental_that_has_ended_before_the_backup_is_not_undecided`.
