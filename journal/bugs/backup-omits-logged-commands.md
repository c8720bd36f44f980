# backup-omits-logged-commands

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The backup of a stopped follower omitted confirmed commands that were in its log.

It was fixed together with [read-only-commands-migrate](read-only-commands-migrate.md), whose entry has the cause, the fix and the tests.
