# A second upgrade erased a refund that 0.2.0 had found due

**Found by** an independent model-run test of the connectors.

**Symptom.** After a return to 0.2.0, rentals ended during a takedown. The next upgrade withdrew their refund and their returned voucher.

**Cause.** The first upgrade's heartbeat file replaced each rental's record, although the database was newer than the file.

**Fix.** A database that the earlier release has served keeps its own losses, both ended and continuing ones.

**Cost.** None.

**Test.** `second_upgrade_keeps_the_losses_that_the_earlier_release_recorded`, which fails without the fix.
