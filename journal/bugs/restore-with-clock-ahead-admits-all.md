# After a restore with the clock ahead, no payment was judged

**Found by** an independent model-run test.

**Symptom.** Duplicates were kept for a day, and the idle storefront sent Stripe 5 requests a second.

**Cause.** Replays, the recovery's end and a rental's history were compared with the lost interval's end, one reading of the clock.

**Fix.** They follow rows instead: the orders that were pending or lost, a flag that the next complete reconciliation sets, and the newest rental at the restore.

**Cost.** The interval's printed end stays wrong.

**Test.** `payment_after_a_restore_with_the_clock_ahead_is_judged`, `unplayed_rental_after_a_restore_with_the_clock_ahead_waits_only_for_its_period`.
