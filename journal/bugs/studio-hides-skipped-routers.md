# Studio hid what a revocation or a deletion had not reached

**Found by** an independent model-run test of guards and limits.

**Symptom.** With one router paused, Studio said "The link no longer plays." A deletion reported neither skipped routers
nor a pending archive.

**Cause.** `revoke_ticket` discarded `skipped_routers`, and `delete_title` the whole response.

**Fix.** Both return the command line's sentences, from `describe_gaps`, and Studio shows them in its confirmation.

**Cost.** None.

**Test.** `web/tests/studio-withdrawals.test.js`.
