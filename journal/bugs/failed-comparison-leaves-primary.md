# One refused connection moved an instance to a stale copy

**Found by** an independent model-run test.

**Symptom.** It lost every purchase since a mistaken promotion.

**Cause.** The periodic comparison took the best of the hosts that answered.

**Fix.** An instance follows only a later [term](../one-acting-database.md#terms), and discards such a copy.

**Cost.** None beyond those of terms.

**Test.** Its script.
