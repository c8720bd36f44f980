# A newer backup's restore ignores the service since an older one's

**Found by** an independent model-run test of [an earlier fix](second-restore-refunds-played-rentals.md).

**Symptom.** An older backup was restored and served two rentals, and then a newer one was restored. The rental that had
played to its end was due a refund, and the running one gained 39 s.

**Cause.** `continues_backup` rejected the first restore's `heartbeat` file as a whole, which is right only for the
rentals that the older backup lacks.

**Fix.** A restore no longer chooses one file. The rule is now per rental: it was served only while the storefront ran
with a database that had it, and all other time is lost. Each `heartbeat` file is evidence of one such period for the
rentals that it has. A restore applies all periods that end after its backup, in order (`store/compensation.rs`). A record
also says from when its own restore assumed a loss, so a backup that knows more replaces that assumption. Choosing the
newest file for each rental would have kept it, and so brought back [the earlier bug](second-restore-refunds-played-rentals.md).

**Cost.** Four columns per rental; its record still takes 64 bytes. Periods whose files are lost or incomplete count as
downtime, which favors the viewer.

**Test.** `restore_of_a_newer_backup_counts_the_service_of_each_rental_since_an_older_one`, and random histories in virtual
time in `any_sequence_of_restores_gives_each_rental_its_period_or_a_refund`. Those found two mistakes in the first version
of the fix: a restore without any file did not record its assumption, and a denial was counted twice for a rental that one
period lacked.
