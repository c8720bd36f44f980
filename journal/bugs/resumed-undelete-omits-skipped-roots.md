# A resumed `undelete` did not name the deletions that it had skipped

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The run that confirmed an interrupted `undelete` reported `skipped_roots: []` (2 of 2).

**Cause.** The roots were computed relative to the restored deletion, which the routers no longer list.

**Fix.** The device's record of the pending undeletion holds them.

**Cost.** None.

**Test.** `resumed_undeletion_names_the_skipped_deletion`. A first version stopped the tabs to keep the command from ending,
which does not work, because the archive's receipts suffice.
