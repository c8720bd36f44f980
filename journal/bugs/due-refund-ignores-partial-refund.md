# A due refund ignored a partial refund

**Found by** an independent model-run test.

**Symptom.** 8.00 were listed as due after 3.00 had been returned.

**Cause.** Only the shares of passes had their refunds subtracted.

**Fix.** Every order has.

**Cost.** One query for each due refund.

**Test.** `due_refund_names_its_evidence_and_only_what_remains_of_the_payment`.
