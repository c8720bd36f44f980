# A key file had no key

Found by an independent model-run test of the clients.

**Symptom.** After another page removed the key, "Download key file" saved `protected_secret = undefined`.

**Cause.** The page used whatever was stored, which could also be another member's key.

**Fix.** The key file, the recovery code and a change of passphrase require the stored key to be the one that this page
unlocked or wrote.

**Cost.** After a change of passphrase in another page, these need a reload.

**Test.** `web/tests/studio-revisions.test.js`: "no key file is offered after another page has removed the key".
