# A restore refunded the tickets of a premiere that was scheduled anew

**Found by** an independent model-run test of the [new refund rule](../refund-evidence.md), before its release.

**Symptom.** The backup had a showing that was later canceled. One to three of three tickets for its successor were refunded.

**Cause.** A ticket of an unknown showing went to the title's current one, which was the backup's. Its cancellation then
arrived from the routers.

**Fix.** Such a ticket goes only to a showing that is confirmed, and is held until then.

**Cost.** None.

**Test.** `ticket_of_a_lost_showing_is_not_given_to_the_backups_canceled_one`.
