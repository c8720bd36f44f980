# A restore waits for a choice about a readmitted archive

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `archives add` on another machine, `/ready` of a restore called the archive retired, and its first advice
would have discarded a saved upload (3 of 3).

**Cause.** That command cannot change this machine's list of retired archives, and the message did not consider it.

**Attempt.** The messages name the readmission and how to keep the commands first. The wait itself stayed: the list and the logs
look the same if the node was retired while it was stopped.

**Fix.** The operator's machine saves the catalog's head with the retirements. By [one comparison](../catalog-recovery.md), the log of a
readmitted archive covers that head, which shows that the saved retirement is outdated.

**Test.** `restore_ends_on_the_log_of_an_archive_that_another_machine_readmitted`.
