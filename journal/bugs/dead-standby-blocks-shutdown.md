# An instance did not exit while the standby was dead

**Found by** an independent model-run test.

**Symptom.** After SIGTERM it closed its port, and ran for over 4 minutes.

**Cause.** Dropping the runtime waited for the thread of a held commit.

**Fix.** It waits 3 s.

**Cost.** None.

**Test.** `process_exits_while_a_commit_is_held`.
