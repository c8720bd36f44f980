# Feature premiere overloads the storefront

Found by an independent model-run test of deployments. A third of 15,000 viewers in a minute got 503. **It is still open on SQLite, at a higher rate.**

**Cause.** Every transaction verified and decrypted the revision again, under the database's one lock.

**Tried.** Verified revisions are cached, a transaction remembers its reads, and waiting transactions share a commit. The script then served
8,870 of 15,000, with 115 s of the storefront's CPU, at a load average of 30 to 55 on 32 cores. The earlier release was not run beside it, so this
shows no gain. About 130,000 transactions ran in 80 s, which is 0.6 ms each, and the load needs 0.35.

**Then.** Reads got connections of their own, and 320 viewers a second were served without an error. 500 still overload it. [The load's entry](../storefront-load.md) has the measurements.
