# A backup by root hid the backup time from the metrics

**Found by** a model-run review of the storefront.

**Symptom.** The file with the time had mode 600 and the owner of the `storefront-backup` process. A storefront that cannot
read it reports 0.

**Cause.** It was written like the files that hold secrets.

**Fix.** Its mode is 644. The data directory stays private.

**Cost.** None.

**Test.** `backup_by_another_user_leaves_a_time_that_the_storefront_can_read` checks the mode, and does not change users.
