# A storefront restored on a new machine started empty

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a replacement machine, the manual's commands started a storefront with a new key and no rentals.

**Cause.** systemd creates the data directory at the first start, so `cd` failed, and the start was not chained to the
restore. A relative or mistyped `BACKUP` failed only after the database had been moved away.

**Fix.** The commands create the directory, copy the backup before they move anything, keep the working directory, and
start the storefront only if every step succeeded.

**Cost.** None.

**Test.** `documented_restore_creates_the_data_directory_of_a_new_machine` and
`documented_restore_of_a_missing_backup_moves_and_starts_nothing` run the manual's commands with a stand-in for
`systemctl`.
