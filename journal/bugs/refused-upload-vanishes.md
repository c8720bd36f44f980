# A refused upload vanished with a reload

**Found by** an independent model-run test, in Chromium.

**Symptom.** A queued file that Studio refused left no trace after a reload, as if it had been saved.

**Cause.** The refusal deleted the upload's record together with its unencrypted copy.

**Fix.** The record stays, with the reason, until the member dismisses it.

**Cost.** None.

**Test.** "a refused file is still listed after a reload" in `web/tests/studio-revisions.test.js`.
