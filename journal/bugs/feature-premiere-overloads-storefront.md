# Feature premiere overloads the storefront

Found by an independent model-run test of deployments. A third of 15,000 viewers in a minute got 503.

**Cause.** Every transaction verified and decrypted the revision again, under the database's one lock.

**Fix.** Verified revisions are cached, a transaction remembers its reads, and a request whose title has a recent check reads it once.
See [the instances](../storefront-instances.md) for the measurements.

**Test.** `web/benchmarks/storefront.js`.
