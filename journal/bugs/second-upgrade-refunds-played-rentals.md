# A second upgrade counts the time on 0.2.0 as downtime

**Found by** an independent model-run test of [an earlier fix](old-storefront-backup-hides-restore.md), which caused
it.

**Symptom.** After an upgrade, a return to 0.2.0 and another upgrade, a rental that had played was due a refund, and
`rentals` named a lost interval in which nothing was lost.

**Cause.** A database of schema 3 beside a `heartbeat` file counted as a restored backup, and 0.2.0 leaves that file
stale.

**Fix.** A database of an earlier schema in WAL mode is one that the earlier release has served, as at any upgrade. By
[the rule for restores](newer-restore-ignores-service-between-restores.md), that is one more period of service, which
ends now. Rentals keep what the files grant them, and one that 0.2.0 ended without its extension is due a refund. A lost
interval is named only if a file has a rental or a revocation that the database lacks.

**Cost.** 0.2.0 records no times, so its own downtime is not compensated. A plain copy of its live file, which the manual's
backup is not, looks the same, so the downtime before the restore of such a copy is not compensated either.
Later fixes [recognize such a copy](restored-copy-counts-downtime-as-service.md) and
[always name an interval](rollback-hides-payment-before-upgrade.md).

**Test.** `second_upgrade_counts_the_earlier_releases_time_as_service_and_names_a_lost_interval`.
