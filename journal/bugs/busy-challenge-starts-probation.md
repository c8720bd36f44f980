# A busy archive refused its challenges, and went on probation

**Found by** an independent model-run test of the [bounds on reads](../overload-bounds.md), before their release.

**Symptom.** While 70 to 100 viewers without UDP kept seeking, a healthy archive stopped counting, and counted again only 59 s after they had left.

**Cause.** A challenge is an ordinary read, so the new limits refused it, and a router judges a refusal like silence. This was inferred from the
code and the timing.

**Fix.** A router's read of one block passes the limit on unsent data, and has twice the limit at the store. Accepting `Busy` as an answer would let a
holder avoid every challenge.

**Cost.** Up to 96 MiB of such reads can wait for a store.

**Test.** The assertions "a challenge was refused" in the tests of `backpressure` and `endpoint::serving`.
