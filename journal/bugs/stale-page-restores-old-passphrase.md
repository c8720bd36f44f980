# An old Studio page brought a replaced passphrase back

**Found by** a model-run review of the code.

**Symptom.** "Continue" on a recovery code's screen that had stayed open undid a change of the passphrase in another page.

**Cause.** It stored the key that it had read before it showed that screen.

**Fix.** It marks the key that is stored now, in one transaction.

**Cost.** None.

**Test.** `web/tests/studio-revisions.test.js`, which also checks that such a page offers no key file.
