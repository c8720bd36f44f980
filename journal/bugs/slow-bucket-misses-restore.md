# A restore ended without a running bucket archive

**Found by** an independent model-run test.

**Symptom.** With 80 ms a request, an archive that no copy listed missed the restore's 5 s. Revoked links played until
it conflicted.

**Cause.** The node read all of its catalog files before its first poll.

**Fix.** The verification is a task beside the polls.

**Cost.** A damaged archive can confirm commands until its first verification ends.

**Limit.** The node still lists all of its packs first, so start it early enough for that.

**Test.** `polls_while_it_verifies_its_files`.
