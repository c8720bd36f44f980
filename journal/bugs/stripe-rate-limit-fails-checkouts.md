# With Stripe, checkouts failed from 25 a second

**Found by** an independent model-run test.

**Symptom.** About 140 of 200 checkouts in 2 s got 502 from a mock with Stripe's default limit.

**Cause.** Status 429 was final.

**Fix.** Such a request is repeated after random delays for 15 s. None of the 200 failed. The manual states the limit.

**Cost.** Those checkouts took 783 requests, and 249 once an address had only 6 in progress. A sustained rate above the account's limit still fails.

**Test.** `request_that_exceeds_stripes_rate_limit_is_repeated`.
