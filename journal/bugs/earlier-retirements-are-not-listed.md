# A restore did not know the archives that 0.2.0 had retired

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** A restore ended on the outdated catalog of a node that had been retired while it was stopped, without the later
revocation and upload.

**Cause.** Only this release's `archives retire`, on the same machine, wrote `retired-archives-v1.json`.

**Fix.** `routers wait` and every `archives` command add the cluster's retired archives to the list. The upgrade runs both.
They remove no key, because a rollback can undo a retirement.

**Cost.** One more request for those commands. After `archives add` on another machine, a restore here waits until the key is
removed from the list, and says so.

**Test.** `retirement::retirement_that_only_the_catalog_records_is_known_to_a_later_restore`, which deletes the list instead
of running 0.2.0.
