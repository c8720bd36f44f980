# An interrupted `storefront-restore` damaged the next one

**Found by** an independent model-run test.

**Symptom.** An intact backup was refused as malformed.

**Cause.** SQLite rolled the first copy's journal into the second.

**Fix.** The journal is deleted first.

**Cost.** None.

**Test.** `restore_ignores_the_journal_of_an_interrupted_one`.
