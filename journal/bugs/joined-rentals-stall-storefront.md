# One viewer with 10,000 joined rentals stalled all purchases

**Found by** an independent model-run test.

**Symptom.** At 40 requests a second, others' purchases took 11 to 14 s.

**Cause.** Joins had no limit, and a claim ran queries for each rental in SQLite's only writer.

**Fix.** A viewer has at most 500 tokens, each revision and scope is evaluated once, and [each address has its own queue](../storefront-fairness.md). Those purchases now took at most 0.06 s.

**Cost.** A private link stops admitting browsers after 499.

**Test.** `viewer_has_a_limited_number_of_browsers`, `transaction_waits_for_few_of_those_that_another_address_has_queued`.
