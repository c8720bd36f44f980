# A base backup from before a failover is refused

**Found by** an independent model-run test.

**Symptom.** The storefront answers 503 until `postgres-timeline-v1.json` is deleted.

**Cause.** The fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md) refuses a lower timeline.

**Fix.** In part. A server at the current primary's address is accepted, `storefront-restore` accepts any host, and one statement replaces the restart of every instance. Accepting a server that lacks commits of the failover was built, and [undone](restore-makes-former-primary-a-backup.md).

**Cost.** None.

**Test.** Its script, which is expected to fail.
