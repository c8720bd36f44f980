# A removed key stayed usable in other pages

**Found by** an independent model-run test, in Chromium.

**Symptom.** After "Remove from this browser", another open Studio page still created screeners. A page that asked for the passphrase could still unlock.

**Cause.** Each page kept the key in memory, and the unlock form kept the stored key that it had read when the page loaded.

**Fix.** A removal, or a replacement by another member's key, is broadcast. Every unlocked page stops its worker, reloads without a prompt,
and says why. Unlocking reads the stored key again, before and after the derivation.

**Cost.** Those pages lose their running work. Uploads can be resumed.

**Test.** "removing the key locks every page, and none can unlock it again" in `web/tests/studio-revisions.test.js`.
