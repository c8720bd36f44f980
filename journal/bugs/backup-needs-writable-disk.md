# backup-needs-writable-disk

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A stopped router could not be backed up while its disk was full or read-only.

It was fixed together with [read-only-commands-migrate](read-only-commands-migrate.md), whose entry has the cause, the fix and the tests.
