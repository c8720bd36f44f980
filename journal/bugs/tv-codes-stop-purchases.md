# Requests for TV codes stalled all purchases

**Found by** an independent model-run test.

**Symptom.** At 900 a second, others' purchases took 11 s.

**Cause.** Each request counted up to 100,000 rows in a write transaction.

**Fix.** A background job prunes the codes, the site admits 10 a second from an address, and [each address has its own queue](../storefront-fairness.md).

**Cost.** The codes can exceed their bound for a minute.

**Test.** `flood_of_codes_does_not_block_a_television`, `packaging/test-nginx`.
