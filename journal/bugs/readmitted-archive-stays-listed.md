# A restore waits for a choice about a readmitted archive (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `archives add` on another machine, `/ready` of a restore called the archive retired, and its first advice
would have discarded a saved upload (3 of 3).

**Cause.** That command cannot change this machine's list of retired archives, and the message did not consider it.

**Attempt.** The messages name the readmission and how to keep the commands first. The wait itself stays: the list and the logs
look the same if the node was retired while it was stopped.

**Cost.** The operator removes the key from the list.

**Test.** `restore_says_how_to_keep_the_log_of_an_archive_that_another_machine_readmitted`.

A list with each retirement's position in the log could end the wait, and was not built.
`tests/known-bugs/operator/readmitted-archive-stays-listed.py` is expected to fail.
