# One address could use up the Stripe account's rate limit

**Found by** a model-run review of the routes that need no credential. It was not reproduced on 0.4.0.

**Symptom.** By the code, one address could start 1,000 checkouts a second, of which Stripe accepts 25 for all viewers.

**Cause.** Nothing but the proxy's general limit bounded the sessions that an address creates.

**Fix.** An address has 6 checkouts in progress, and [its others wait](../storefront-fairness.md).

**Cost.** A campus gets at most about 20 payment pages a second, whatever the account's limit.

**Test.** `one_address_leaves_stripes_rate_limit_to_the_others`.
