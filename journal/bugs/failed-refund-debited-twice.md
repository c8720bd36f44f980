# Failed refund debited twice

Found by an independent model-run test of the clients. A refund that failed in the next month, and was repeated, was
deducted in both statements.

**Cause.** The failure deleted the refund from a month that had been paid out.

**Fix.** The debit stays, and the failure is a credit in the current month.

**Cost.** A month's `refunded` can be negative.

**Test.** "a refund that fails in a later month leaves its own month unchanged".
