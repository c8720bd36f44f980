# After an abandoned upgrade and a second one, an archive could not restore the cluster

**Found by** an independent model-run test.

**Symptom.** All routers refused sessions, and a restore never ended, because a log entry was missing.

**Cause.** 0.3.0 cannot parse signed file names, so it reused their numbers. The next release interleaved both logs.

**Fix.** Files are ordered by history first. Ignoring the segments whose history differs from the last snapshot's would
fail if the abandoned attempt has the last snapshot.

**Cost.** None.

**Test.** `ignores_the_files_of_an_earlier_history_whose_numbers_were_reused`.
