# A restore after a correction of the clock refunded running rentals

**Found by** a model-run review of the storefront.

**Symptom.** In virtual time, a rental started while the clock was 1,000 s behind, a backup followed, and then the
correction. After the backup's restore, the rental had its uncorrected expiry.

**Cause.** The `heartbeat` file identified a rental by `created_at`, which the correction changes, and did not have the
correction.

**Fix.** Each rental has a constant `record_tag`, and a correction counts in the extension that the file has.

**Cost.** One column.

**Test.** `correction_of_the_clock_since_the_backup_survives_its_restore`.
