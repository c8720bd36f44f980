# A restore added 30 days to a rental that had just started

**Found by** an independent model-run test.

**Symptom.** A rental that started after the last heartbeat, and before the backup, ran for 32 days.

**Cause.** The heartbeat file's older record replaced the backup's row.

**Fix.** A row that is newer than the file stays.

**Cost.** None.

**Test.** `restore_keeps_a_start_that_the_backup_has_and_the_heartbeat_file_lacks`.
