# A base backup from before a failover is refused

**Found by** an independent model-run test.

**Symptom.** The storefront answers 503 until `postgres-timeline-v1.json` is deleted.

**Cause.** The fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md) refuses a lower timeline.

**Fix.** A server that lacks commits which the promoted standby had is no former primary, and neither is one at the current primary's address. `storefront-restore` accepts any host. A backup that lacks no such commit [cannot be told apart](../one-acting-database.md#terms), and now needs one statement and no restart.

**Cost.** Two columns.

**Test.** `chooses_the_only_host_that_can_have_every_rental`, and its script, whose backup now precedes the failover by 7 s. `--last-moment` has the original timing.
