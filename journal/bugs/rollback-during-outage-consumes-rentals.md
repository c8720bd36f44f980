# A return to 0.2.0 during an outage forgot that outage

**Found by** an independent model-run test of the storefront's fixes.

**Symptom.** A rental lost 51 of its 60 s while the routers were down. After a return to 0.2.0 and another upgrade, no refund was due.

**Cause.** Only the discarded database had the outage, and all time after the last heartbeat counted as 0.2.0's service.

**Fix.** Each check in an outage writes its time to `outage-time-v1.json`, and the earlier release's service starts no sooner.

**Cost.** One small write for each check during an outage.

**Test.** `loss_that_is_open_at_a_return_to_the_earlier_release_is_compensated_up_to_it` fails if the upgrade ignores the file. It writes the
file itself, so `records_how_long_an_outage_has_lasted_for_a_return_to_the_earlier_release` covers the storefront's write, and fails
without it.
