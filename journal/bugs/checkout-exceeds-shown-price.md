# "Pay" asked for more than the dialog showed

**Found by** an independent model-run test of the pages, in Chromium.

**Symptom.** A chapter's credit was refunded meanwhile, and 3.80 became 5.00.

**Cause.** The terms that a checkout compares lacked the credit.

**Fix.** They include it, and a smaller credit is a change of the terms.

**Cost.** None.

**Test.** `terms_with_a_credit_are_refused_once_that_has_shrunk`.
