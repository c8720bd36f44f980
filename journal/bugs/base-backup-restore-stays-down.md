# A base backup from before a failover is refused

**Found by** an independent model-run test.

**Symptom.** The storefront answers 503 until `postgres-timeline-v1.json` is deleted.

**Cause.** The fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md) refuses a lower timeline.

**Fix.** Open. Such a server cannot be told from a former primary, whose use loses purchases silently. The error and the manual name the step.

**Cost.** None.

**Test.** Its script.
