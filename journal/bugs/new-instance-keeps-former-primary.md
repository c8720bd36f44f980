# A new instance stayed with a former primary

**Found by** an independent model-run test.

**Symptom.** The promoted server had started 5 s later.

**Cause.** Hosts were compared only after a failure.

**Fix.** Open. A comparison every 10 s fixed it, but moved healthy instances to stale data in three other ways, and was removed.

**Cost.** None beyond that bug's.

**Test.** Its script.
