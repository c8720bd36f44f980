# A return to 0.2.0 hid a payment from before the upgrade

**Found by** an independent model-run test of [an earlier fix](rollback-hides-lost-payment.md), which was incomplete.

**Symptom.** Between a backup and the upgrade, 0.2.0 recorded a payment of a wrong amount. After a return to 0.2.0 with that backup and
another upgrade, `rentals` listed neither the refund nor a lost interval.

**Cause.** The second upgrade named an interval only if it detected a lost change, and it could detect only some.

**Fix.** A return always restores a backup, so every repeated upgrade names an interval, like any restore. The detection, with its
triggers and the file `database-changed`, is removed.

**Cost.** The operator may reconcile an interval in which nothing was lost.

**Test.** `second_upgrade_counts_the_earlier_releases_time_as_service_and_names_a_lost_interval`, which fails without the fix. It had
expected no interval if nothing had changed, which the storefront cannot know.
