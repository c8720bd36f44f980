# A repeated event of a refunded wrong payment changed an ended month

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** Each repetition of another provider's event with a `payment` ID debited the ended month again, and credited the
present one.

**Cause.** The settlement added an unnamed row, which took the refund, and only then found the ID and deleted that row. The
reversal stayed.

**Fix.** The ID is looked up before any write, and a second payment gets its name at once.

**Cost.** None.

**Test.** `repeated_event_of_a_refunded_wrong_payment_changes_no_month`.
