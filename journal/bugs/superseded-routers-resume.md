# Replaced routers served their former catalog while the restored router was down

**Found by** an independent model-run test.

**Symptom.** Two routers that had exited beside a restored cluster were restarted by their supervisor. They elected a
leader, served a revoked link, and saved a title that then vanished.

**Cause.** They knew of the later history only in memory.

**Fix.** A router writes `successor-v1.json` before it exits, and does not start on a directory with that file.

**Cost.** After a restore that was a mistake, the operator must delete the file. The error says so.

**Test.** `routers_that_keep_their_directories_and_quorum_exit_beside_a_restored_one`.
