# After a restore, a statement had the backup's shares

**Found by** an independent model-run test.

**Symptom.** While no router answered, an ended month gave a co-producer 0.00 instead of 5.00.

**Cause.** The statement waited only for Stripe.

**Fix.** It also waits for the titles with payments since the backup, which are checked first.

**Cost.** No ended month has a statement until then.

**Test.** `ended_month_has_no_statement_until_the_routers_have_returned_its_shares`.
