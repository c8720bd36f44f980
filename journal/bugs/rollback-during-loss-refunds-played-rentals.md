# A return to 0.2.0 during a loss refunded later rentals

**Found by** an independent model-run test of the storefront's fixes.

**Symptom.** A title was unavailable at a return to 0.2.0. The next upgrade made a rental due a refund that 0.2.0 had sold and served.

**Cause.** The heartbeat file's open loss was continued through all of 0.2.0's time.

**Fix.** That loss ends at the return. Only the newer database can continue it.

**Cost.** None.

**Test.** `loss_that_is_open_at_a_return_to_the_earlier_release_is_compensated_up_to_it`, which fails without the fix.
