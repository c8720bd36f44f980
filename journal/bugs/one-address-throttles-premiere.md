# The queue of one address throttled a premiere's payments

**Found by** a regression script of 0.3.0.

**Symptom.** On a loaded machine, 5,739 of 15,000 events got 429.

**Cause.** At most 12 writes of an address shared one of SQLite's commits, and a provider's events counted as one address.

**Fix.** An address can fill a batch of 64, and signed events [belong to none](../storefront-fairness.md).

**Cost.** Another address waits for up to 64 writes instead of 12.

**Test.** `transaction_waits_for_few_of_those_that_another_address_has_queued`.
