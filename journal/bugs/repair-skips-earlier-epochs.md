# A repair skipped earlier epochs

**Found by** an independent model-run test of the command line.

**Symptom.** After a rotation or a third cut, the repair exited with 0 and earlier links stayed dead.

**Cause.** One saved revision was chosen, and only its epoch was healed.

**Fix.** A repair confirms every revision with the source's fingerprint and the later edits of them, and heals each
under its own keys.

**Cost.** A repeated upload collects receipts for all of these revisions.

**Test.** `repair::source_restores_its_revisions_in_every_epoch`.
