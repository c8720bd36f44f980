# A restore removed a failed refund from its month

**Found by** an independent model-run test.

**Symptom.** January went from 8.00 to 10.00.

**Cause.** The failure's row looked like that of a pending refund, so its success was dated now.

**Fix.** A refund that was never pending has succeeded at its creation.

**Cost.** None.

**Test.** `replayed_failure_of_a_partial_refund_keeps_its_month_and_ends_no_rental`.
