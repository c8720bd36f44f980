# A restore forgot the downtime before it

**Found by** an independent model-run test of the storefront.

**Symptom.** After 45 s without the storefront and a restore, no rental was extended or refunded.

**Cause.** The restore cleared the backup's heartbeat.

**Fix.** It keeps that heartbeat. A `heartbeat` file in the data directory has the later one.
For outages, see `restore-drops-compensation.md`.

**Cost.** If the directory is lost, the whole lost interval counts as downtime, so rentals that played and ended in it
are due a refund.

**Test.** `downtime_before_a_restore_counts_from_the_latest_heartbeat_that_survives`.
