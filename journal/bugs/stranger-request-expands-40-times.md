# 32 requests from a stranger ended the storefront

**Found by** an independent model-run test.

**Symptom.** Each had 5 million empty offers in 10 MB, and took 463 MiB.

**Cause.** Nothing bounded a publication's offers and windows, or the sum of the bodies.

**Fix.** Decoding refuses more than 4,096 of either. Long bodies share 60 MiB, and an address has 4 requests in progress. The same 32 requests now peak at 189 MiB.

**Cost.** A publication with a poster waits while others use that budget.

**Test.** `decoding_refuses_more_offers_or_windows_than_a_title_can_have`, `long_request_waits_for_the_budget_and_a_short_one_does_not`.
