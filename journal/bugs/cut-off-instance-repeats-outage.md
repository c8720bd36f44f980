# An instance without routers restarted an ended outage

**Found by** an independent model-run test.

**Symptom.** A rental gained up to 723 s for an outage of 15 s, and every rental that ended was refunded.

**Cause.** The instance that ended the outage recorded its service only at its next heartbeat, which the restarted outage
suppressed.

**Fix.** The end of an outage records the service in the same transaction. Outages refund nothing.

**Cost.** None.

**Test.** The end of `instances_share_purchases_and_a_rental_loses_time_only_while_none_serves_it`.
