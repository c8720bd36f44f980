# A backup from an outage refunded rentals that had played

**Found by** an independent model-run test of the storefront.

**Symptom.** A backup was taken during a router outage of about 20 s. After its restore, rentals were extended by 83 s,
and one that had played to its end was due a refund.

**Cause.** The backup had the outage's start, and nothing that survived had its end, so it ended at the restore.

**Fix and cost.** The `heartbeat` file has the compensation: see `restore-drops-compensation.md`.

**Test.** `backup_from_an_outage_refunds_only_a_rental_that_ended_in_it`.
