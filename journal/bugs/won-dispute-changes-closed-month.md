# A won dispute of a partly refunded payment changed an ended month

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** The ended month went from 0.00 to 8.00, and no later month had the credit.

**Cause.** The dispute's row was capped at the remainder of the payment, and only a row of the dispute's full amount was
reversed.

**Fix.** A row also belongs to a refund or dispute of the same time and a larger amount.

**Cost.** None.

**Test.** `won_dispute_of_a_partly_refunded_payment_is_credited_in_its_own_month`.
