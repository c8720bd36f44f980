# Hourly reconciliation missed the failure of an older refund

**Found by** an independent model-run test of the storefront.

**Symptom.** By reading: if the event of a refund's failure was lost, and the refund was over two hours old, it stayed
unpaid until the next start.

**Cause.** Only the reconciliation at a start listed the refunds of the last 30 days.

**Fix.** Every reconciliation does.

**Cost.** Each hour, one request per 100 refunds of the last 30 days, and one for each of them that failed.

**Test.** `every_reconciliation_finds_the_failure_of_an_old_refund` reconciles twice in one process, against a mock.
