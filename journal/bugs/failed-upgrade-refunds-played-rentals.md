# An upgrade without routers refunded rentals that 0.2.0 had served

**Found by** an independent model-run test of [an earlier fix](rollback-during-outage-consumes-rentals.md), which caused it.

**Symptom.** After a second attempt in which no router started, all of 0.2.0's time since the first counted as an outage.

**Cause.** The outage counted from the last heartbeat, which was the first attempt's.

**Fix.** A storefront records the outage's time only if it has written a heartbeat since its restore.

**Cost.** The time of such an attempt is not compensated.

**Test.** `every_return_to_the_earlier_release_counts_as_service`, which fails without the fix.
