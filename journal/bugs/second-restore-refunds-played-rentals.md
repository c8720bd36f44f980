# Restoring a newer backup after an older one refunded rentals that played

**Found by** an independent model-run test of the storefront.

**Symptom.** After the loss of the data directory, the operator restored an older backup and then a newer one. A rental
that had ended before the newer backup was due a refund, and a running one was extended by the older backup's age.

**Cause.** The first restore recorded an outage from the older backup's time. The second took the `heartbeat` file for the
sequel of its own backup, and compensated that outage.

**Fix.** Each restore starts a new file, which names that restore and its backup's time. A backup uses only a file that
has its whole history: the one that was written beside it, or that of a restore of a backup at least as new.

**Cost.** Each restore keeps the previous file as `heartbeat.N`.

**Test.** `restore_of_a_newer_backup_ignores_the_restore_of_an_older_one`.
